# Long steps overfilled the queue

**Found by.** Two independent, model-labelled tests: of the front end, and of recorded requests.

**Symptom.** With steps of 256 tokens, queues held 9 to 43 s of work instead of 2.8 s, and uploads timed out.

**Cause.** The limit counted steps, and the mean length of a step followed only committed rounds, over 1,000 steps.

**Fix.** The limit counts the queue's tokens. The mean follows uploads as they arrive, and restarts once the last 32 differ from it by a
factor of 1.5. If the measured capacity falls, a take refuses the newest steps beyond the limit, with a reservation.

**Test.** `tests/server/admission/test_queue_limit.py`. On real processes, the largest queues were 2.8 s with one server and 2.4 s with
three, and no upload waited 7 s.

**Cost.** A burst of long steps that all got grants before the first upload is refused at `submit`, after the devices have computed. Speed
was not measured.
