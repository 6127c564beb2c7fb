"""Print the median and range, over ranks and trials, of the rows that time_exchange.py printed.

Usage: cat FILE... | python summarize.py
"""

import collections
import json
import statistics
import sys

groups = collections.defaultdict(list)
for line in sys.stdin:
    row = json.loads(line)
    groups[row.pop("cores"), row.pop("transport")].append(row)
for (cores, transport), rows in groups.items():
    columns = {name: [row[name] for row in rows] for name in rows[0]}
    figures = (
        f"{name}={statistics.median(values):.0f} ({min(values):.0f}-{max(values):.0f})"
        for name, values in columns.items()
    )
    print(cores, f"{transport:12}", *figures)
