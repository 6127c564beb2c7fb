from tests.faults.conftest import create_deployment, deployment

__all__ = ["create_deployment", "deployment"]
