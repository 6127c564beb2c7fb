# Pythia-1.4b with adapters on 24 servers

**Questions, written before the run.** With adapters of rank 64 and default settings, what rate do 24 servers hold, and with what p99? How long do acks stop when a server loses power, and when it rejoins? Is the excess of 3,000
offered steps/s refused before its upload? One machine has the memory for four such servers, and the cores for none at full speed.
