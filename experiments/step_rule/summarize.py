"""Print the means over devices of the rows that `fixed_back.py` prints.

Usage: summarize.py FILE...
"""

import fileinput
import json
from collections import defaultdict

import numpy as np

groups = defaultdict(list)
with fileinput.input() as lines:
    for row in map(json.loads, lines):
        groups[row["label"], row["step_count"]].append(row)
for (label, step_count), rows in sorted(groups.items()):
    fields = [f"{label}: {step_count=} device_count={len(rows)}"]
    for name in ("own", "later", "others"):
        if name in rows[0]:
            loss, accuracy = np.mean([row[name] for row in rows], axis=0)
            fields.append(f"{name}={loss:.3f}/{accuracy:.2f}")
    print(*fields)
