"""Imports go one way: between packages, between modules, and from the server extra to the base install."""

import ast
import graphlib
import re
import sys
import tomllib
from pathlib import Path

import pytest

from splittune.cli.main import FULL_EXTRA_COMMANDS, list_commands
from tests.support.programs import FULL_EXTRA_PACKAGES

REPOSITORY_DIRECTORY = Path(__file__).parents[1]
SOURCE_DIRECTORY = REPOSITORY_DIRECTORY / "src"

# A package may import only itself and the packages of earlier layers.
LAYERS = (
    {"common"},
    {"protocol"},
    {"job"},
    {"notes", "inference"},
    {"device"},
    {"model"},
    {"engine"},
    {"replication"},
    {"server"},
    {"operations"},
    {"evaluation"},
    {"emulation"},
    {"cli"},
)
BASE_INSTALL_PACKAGES = {"common", "protocol", "job", "notes", "inference", "device"}
# The only modules of those packages that need the server extra. No other module there imports them.
SERVER_EXTRA_MODULES = {"splittune.common.certificates", "splittune.common.secrets"}


def read_imports() -> dict[str, set[str]]:
    """Return the modules that each source module imports, also inside functions."""
    paths = {
        ".".join(path.relative_to(SOURCE_DIRECTORY).with_suffix("").parts).removesuffix(".__init__"): path
        for path in SOURCE_DIRECTORY.glob("splittune/*/**/*.py")
    }
    imports: dict[str, set[str]] = {module: set() for module in paths}
    for module, path in paths.items():
        for node in ast.walk(ast.parse(path.read_bytes())):
            if isinstance(node, ast.Import):
                imports[module] |= {alias.name for alias in node.names}
            elif isinstance(node, ast.ImportFrom):
                assert node.module and not node.level, f"{path}:{node.lineno} is a relative import"
                names = (f"{node.module}.{alias.name}" for alias in node.names)
                imports[module] |= {name if name in paths else node.module for name in names}
    return imports


def get_package(module: str) -> str:
    """Return the subpackage of a splittune module, or the top-level name of any other module."""
    return module.removeprefix("splittune.").partition(".")[0]


def test_packages_import_only_earlier_layers() -> None:
    imports = read_imports()
    layer_indexes = {package: index for index, layer in enumerate(LAYERS) for package in layer}
    assert set(map(get_package, imports)) == set(layer_indexes)

    violations = [
        f"{module} imports {name}"
        for module, names in imports.items()
        for name in names
        if name.startswith("splittune.")
        and get_package(name) != get_package(module)
        and layer_indexes[get_package(name)] >= layer_indexes[get_package(module)]
    ]

    assert violations == []


def test_modules_have_no_import_cycle() -> None:
    imports = read_imports()

    order = graphlib.TopologicalSorter(imports).static_order()  # Raises CycleError, which lists the cycle.

    assert imports.keys() <= set(order)


@pytest.mark.parametrize("package", ["replication", "server", "engine"])
def test_subpackages_have_no_import_cycle(package) -> None:
    graph = {}
    for module, names in read_imports().items():
        if get_package(module) == package and module.count(".") > 1:
            source, *targets = (
                name.split(".")[2] for name in (module, *names) if name.startswith(f"splittune.{package}.")
            )
            graph.setdefault(source, set()).update(set(targets) - {source})

    assert graph.keys() <= set(graphlib.TopologicalSorter(graph).static_order())


def test_device_packages_import_only_base_dependencies() -> None:
    project = tomllib.loads((REPOSITORY_DIRECTORY / "pyproject.toml").read_text())["project"]
    dependencies = {re.split(r"[^\w-]", requirement)[0] for requirement in project["dependencies"]}
    allowed_packages = BASE_INSTALL_PACKAGES | dependencies | sys.stdlib_module_names

    violations = [
        f"{module} imports {name}"
        for module, names in read_imports().items()
        for name in names
        if get_package(module) in BASE_INSTALL_PACKAGES and module not in SERVER_EXTRA_MODULES
        if get_package(name) not in allowed_packages or name in SERVER_EXTRA_MODULES
    ]

    assert violations == []


def test_only_the_commands_of_the_full_extra_import_its_packages() -> None:
    imports, commands = read_imports(), set()
    for command in list_commands():
        reached, pending = set(), {f"splittune.cli.{command.replace('-', '_')}"}
        while pending:
            reached |= pending
            pending = set().union(*(imports.get(module, ()) for module in pending)) - reached
        if FULL_EXTRA_PACKAGES & set(map(get_package, reached)):
            commands.add(command)

    assert commands == set(FULL_EXTRA_COMMANDS)
