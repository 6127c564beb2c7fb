from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.support.faults.deployment import Deployment


@pytest.fixture
def create_deployment(tmp_path: Path) -> Iterator[Callable[..., Deployment]]:
    with ExitStack() as stack:
        yield lambda **options: stack.enter_context(Deployment(tmp_path, **options))


@pytest.fixture
def deployment(create_deployment: Callable[..., Deployment]) -> Deployment:
    """Three servers, on which six devices train without pause."""
    deployment = create_deployment()
    deployment.start_training()
    return deployment
