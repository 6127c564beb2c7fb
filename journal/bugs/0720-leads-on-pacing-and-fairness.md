# Two leads on pacing and fairness

**Found by.** An independent, model-labelled test of admission. We only read the code for both.

**First uploads are not paced.** A server paces rounds once it has seen that devices pause between steps, which takes a second upload.
Pacing earlier would delay the first ack after every start. The manual now says so.

**Uneven service in a deep overload.** With 30 times the capacity at one URL, some devices got 21 steps while half got none. A server
redirects only as many devices as fill its peers, and turns are reserved on each server separately. Every other device is refused with a
retry-after, so P5 holds. Turns across servers would be a new design; devices should start at different URLs.
