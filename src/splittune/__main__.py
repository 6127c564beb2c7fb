"""Entry point of `python -m splittune`."""

import sys

from splittune.cli.main import main

if __name__ == "__main__":
    sys.exit(main())
