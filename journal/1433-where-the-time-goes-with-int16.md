# Where the time goes, with int16 forward passes

**Question, written before the run.** One server now computes a step in a little over half the time. What limits 24 of them, and where does a round's period go?
One machine cannot answer that: it has a sixth of the cores, no link between its servers, and no spread between hosts. The main job is defined on 24 servers, so that
is the smallest cluster, with 10 load machines and 3 for etcd. Release 0.3.1 runs on the same machines.
