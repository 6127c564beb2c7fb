# A zone acked alone if a planned stop had left it below the minimum

**Found by.** Two independent, model-labelled tests of the fix in [0881](0881-stopped-zone-leaves-one-zone.md).

**Symptom.** Three servers of one zone stopped as planned, and two of another stayed. With one new server, that zone acked alone and without a warning.
Its loss then lost those steps. The same happened if the staying zone could not form an epoch during the stop, because one server was restarting.

**Cause.** The stop was recorded only by an epoch that started while the leaving servers still ran. Two members cannot form that epoch, so the next one
took the stop for a failure.

**Fix.** A member remembers which peers stopped as planned in its epoch. Once only its zone has working members, it records them in `stopped_zone_member_ids`, with
the same members and a higher epoch. No epoch of that zone alone may follow, since even an empty commit would outdate the stopped servers' logs.
If all staying members stop as planned before they have recorded the stop, it counts as one of the whole pool; for a crash, see [1250](1250-zone-stop-during-a-power-loss.md). A zone that
then starts alone continues, because that is how the pool survives the loss of the other zone.

At first any running server of the other zone prevented that record, even one with a failed disk. A further independent test found that.
Another found that the warning took its zone and its count for `shrink` from the record's members, so `shrink` refused the count. Both now come from the running servers.

**Test.** The last four tests of `tests/simulation/test_planned_stops.py`.

**Cost.** A new server of the remaining zone joins only after `shrink`. That also holds after a stop of all servers in turn, and if a failure
ends a zone one of whose members has stopped as planned. A holder sends heartbeats for 0.4 peer timeouts before it exits.
