"""The handheld client. Imports no PyTorch. Start at `Device`."""

from splittune.device.client import RejectedError
from splittune.device.completion.completer import Completion
from splittune.device.completion.suggester import Suggestion, Suggestions, SuggestionSource
from splittune.device.device import Device
from splittune.device.options import DeviceOptions
from splittune.device.runtime import FrontRuntime
from splittune.device.session import StepResult, StepStatus
from splittune.notes.formats import NotesFormat

__all__ = [
    "Completion",
    "Device",
    "DeviceOptions",
    "FrontRuntime",
    "NotesFormat",
    "RejectedError",
    "StepResult",
    "StepStatus",
    "Suggestion",
    "SuggestionSource",
    "Suggestions",
]
