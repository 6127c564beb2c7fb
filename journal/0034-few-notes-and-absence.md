# Devices with few notes, and devices that return

The figures for the defaults are in `docs/device-learning.md`.

## Pass limit

**Problem.** A device with 50 notes must not overfit them or outweigh other devices.

At 4 passes it takes 74 to 181 steps and gains 0.3 points on held-out notes; no device of 8 lost accuracy. With the limit
lifted, 8,000 steps on the same 50 notes gain 7.5 points, against 7.7 on notes that never repeat.

**Wrong guess.** We expected hundreds of passes to overfit. Against a fixed back they do not: one scalar per step learns
only what the notes have in common.

**Decision.** Keep 4 passes. Every step also trains the shared back with an exact gradient, and the limit is what bounds a
device's weight there. The cost is that a device with few notes gets almost no personal gain. Steps that return a scalar
but add no gradient would recover it; they are not built, because P1 gives every acked step a server update.

## Absence

**Problem.** A device that returns after the back has changed should lose at most 1 point. **This target is missed.**

Accuracy after 8,000 steps against a fixed back, and then with a back that ran a second, equal job from there:

| Option | Before | After | Loss in points |
|---|---|---|---|
| Defaults (chosen), two runs | 81.9, 81.8 | 79.0, 79.9 | 2.9, 1.9 |
| Distance 0.004 instead of 0.005 | 80.8 | 78.0 | 2.8 |
| Biases and norms only | 78.9 | 78.4 | 0.5 |
| Discard the front on returning | 81.9 | 74.2 | 7.8 |
| Defaults, with a back trained on 32 devices | 84.1 | 82.9 | 1.3 |

The median device loses about 1 to 2 points; one or two of the 8 lose 7. The only option within the target gets there by
learning less, and is worse both before and after. The bounded rule did remove the large failure: after 50,000 steps, the
constant rule left a returning device 16 points below the base front (journal/0032).

In joint training (`joint_absence.py`, without base-front steps), 8 of 32 devices that left halfway lost 5.2 points. The base
front lost 5.1 on the same notes, so the cause is that the back forgets habits that it no longer sees. No device-side rule
can change that. A large fleet, whose back knows less about any one device, should lose less; that was not run.
