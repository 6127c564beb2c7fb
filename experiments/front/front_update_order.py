"""Time a device's update directly before its next forward pass, and directly after its last (journal/0162).

front_update_order.py BUNDLE_DIRECTORY
"""

import itertools
import sys
import time
from pathlib import Path

from splittune.device import FrontRuntime
from splittune.device.passes.packer import NotePacker
from splittune.device.replay.front import replay_front

FRONT_COUNT, STEP_COUNT = 24, 120

if __name__ == "__main__":
    directory = Path(sys.argv[1])
    runtime = FrontRuntime(directory)
    packer = NotePacker(runtime.tokenizer, runtime.manifest.device, [f"bin {i} is empty" for i in range(99)])
    fronts = [replay_front(directory) for _ in range(FRONT_COUNT)]
    front_indexes = itertools.cycle(range(FRONT_COUNT))
    for _ in range(4):
        seconds = {"separate": 0.0, "adjacent": 0.0}
        for seed, order in itertools.product(range(STEP_COUNT), seconds):
            step, index = packer.pack_step(seed), next(front_indexes)
            start_time = time.thread_time()
            updated_front = fronts[index if order == "adjacent" else index - FRONT_COUNT // 2]
            updated_front.apply_step(seed, 1.0)
            updated_front.add_pending_updates()
            runtime.compute_payload(fronts[index], step, seed)
            seconds[order] += time.thread_time() - start_time
        print({order: round(1000 * total / STEP_COUNT, 2) for order, total in seconds.items()})
