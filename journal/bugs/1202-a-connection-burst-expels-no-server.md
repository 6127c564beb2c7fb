# A connection burst expels no server (not reproduced)

**Lead.** In two runs on a busy machine, the token budget's script ended with "the members changed" as 2,000 devices connected to 3 servers.

**Cause.** The script reports that for any status request that fails. Its request has a timeout of 4 s, and shares one event loop with the devices' key
exchanges ([1200](1200-late-client-hellos-blocked-the-front-end.md)). It had already waited for all three members.

**Runs.** A copy repeats a failed status request, and compares only real epochs. In 11 runs, ten of them beside 8 or 16 busy processes on 8 cores, the epoch
never changed. The status request timed out in four.

Seven of the loaded runs failed the script's own check, that at most 5% of the uploads wait over 7 s. Three of those also took arrival times from the sockets: every
response had arrived within 4.2 s of its upload, and the script left responses unread for up to 12.7 s. The run without busy processes passed.
