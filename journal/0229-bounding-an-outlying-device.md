# Bounding an outlying device, and naming a site

**Problem.** One device that trained alone with random labels cost nothing in 100 steps and 1.9 points in 500 (0167). It was named after 12,
but only an operator could stop it.

| Option | Assessment |
|---|---|
| Scale its gradient | Rejected in 0167: the optimizer normalizes a round that holds only this step. |
| Revoke it automatically | Not built. An honest device with unusual text could never recover. |
| Refuse its `begin` until 99 other steps have committed (chosen) | One faulty step in 100 cost nothing in 0167. It changes no round, record or format. |

The limit starts at the maximum score of 24, and one ordinary step lifts it. A device also gets a step every 10 minutes, so a repaired one
recovers in an idle pool; a night of 8 hours then allows 48. No device is slowed if half of all devices have that score, since the model is then at fault.

**Check.** In `faulty_devices.py` with Banking77 and the reference model, the first 24 lone steps had losses of 14.4 or more against 1.9 for
held-out notes, so each would count. A test with three real servers and the tiny model sees the device refused. Accuracy was not measured through a pool.

**Limits.** A device that is alone at its site has no reference, so the site is named and the device is not slowed.

## `outlying_site` on a healthy run

An untrained model is at a uniform guess on all text, so most of its steps were outlying for 32 rounds. A round now adds to a site's score
only if most of its steps are also 2 nats above the pool's ordinary steps. The price: a pool whose only site has had wrong labels from the start names none.
