# Service was uneven in a deep overload at one URL

**Found by.** An independent, model-labelled test of admission (0720). The scheduling simulation reproduces it.

**Symptom.** 2,700 devices offered three servers 30 times their capacity for 120 s, and got 2.9 steps each on average. Over three seeds,
with one first URL the median was 1, at least a tenth got none, and the most was 33 to 37.

**Cause.** Only a grant moved a device, so moving one took a step of a peer's capacity. The few devices that had moved kept the peers full,
while the rest waited on the first server.

**Fix.** A server whose wait exceeds its peers' by a tenth plus 3.5 s refuses a step once as `unavailable`. Devices of every release then try
another server, and wait there. The wait includes devices beyond the last reservation. The median is now 3 and the most 5 or 6, over two
seeds. With 24 servers, or 100 times the capacity, one first URL also gives the same median and deciles as all URLs.

**On real processes,** `fleet --load-generator` stayed uneven. Its devices, unlike handhelds, learned the other servers only after their first ack, so a
refused one returned to the same server. They now fetch the list first. 6,000 devices offered three servers 100 times their capacity for 120 s:

| Steps of a device | First decile | Median | Ninth decile | Most |
|---|---|---|---|---|
| One URL, before | 0 | 0 | 4 | 9 |
| One URL, after | 1 | 1 | 2 | 3 |
| Three URLs | 0 | 1 | 2 | 3 |

**Tests.** `test_thirtyfold_overload_serves_devices_equally` and `test_load_generator_device_can_leave_its_only_url_before_its_first_ack`.

**Cost.** One more request and handshake for each device that moves. In a sudden overload at all URLs, up to 5% of the refusals moved a device
needlessly. A new field in `overloaded` would name the cause better, but existing clients would ignore it.
