"""The scripts in benchmarks/ and experiments/ import only names that exist, unless they name a commit."""

import ast
import importlib
import pkgutil
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).parents[1]
EXPERIMENTS_DIRECTORY = REPOSITORY_DIRECTORY / "experiments"


def test_scripts_import_existing_names():
    paths = [*REPOSITORY_DIRECTORY.glob("benchmarks/**/*.py"), *EXPERIMENTS_DIRECTORY.rglob("*.py")]
    imports = [
        (path, node.module, alias.name)
        for path in paths
        if "Needs commit" not in path.read_text()
        for node in ast.walk(ast.parse(path.read_bytes()))
        if isinstance(node, ast.ImportFrom) and (node.module or "").startswith(("splittune", "tests."))
        for alias in node.names
    ]
    missing = []
    for path, module, name in imports:
        try:
            if not hasattr(importlib.import_module(module), name):
                pkgutil.resolve_name(f"{module}.{name}")
        except (ImportError, AttributeError):
            missing.append(f"{path.relative_to(REPOSITORY_DIRECTORY)}: {module}.{name}")

    assert imports and missing == []
