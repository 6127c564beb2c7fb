"""The name of the model that a job started from. Its license applies to the job's exports."""

import re
from pathlib import Path

import msgspec

from splittune.common.errors import InvalidInputError

_FILE_NAME = "base_model.json"
_HUB_CACHE_PATH = re.compile(r"/models--([^/]+)/snapshots/[^/]+$")


class BaseModel(msgspec.Struct, frozen=True, kw_only=True):
    name: str  # Of a directory, only its last component, because exports get shared.
    is_hub_name: bool


def identify_base_model(model: str) -> BaseModel:
    """model is a Hugging Face name or a directory. An export stands for its own base model."""
    if not (directory := Path(model).resolve()).is_dir():
        return BaseModel(name=model, is_hub_name=True)
    if match := _HUB_CACHE_PATH.search(directory.as_posix()):
        return BaseModel(name=match[1].replace("--", "/"), is_hub_name=True)
    return read_base_model(directory) or BaseModel(name=directory.name, is_hub_name=False)


def write_base_model(directory: Path, base_model: BaseModel) -> None:
    (directory / _FILE_NAME).write_bytes(msgspec.json.encode(base_model) + b"\n")


def read_base_model(directory: Path) -> BaseModel | None:
    """Return None for any other model, and for a job or an export of release 0.3.1 or earlier."""
    if not (path := directory / _FILE_NAME).is_file():
        return None
    try:
        return msgspec.json.decode(path.read_bytes(), type=BaseModel)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"{path}: {error}") from error
