"""The SDK for Keelson: keys, transactions, streams, queues, and workflows. Begin with `connect`."""

from ._services import check_canceled
from ._wire import Duration
from .bulks import BulkInfo, Bulks
from .checkpoints import attempt_token, checkpoint
from .client import Client, connect
from .errors import ApplicationError, CodecError, DecodeError, ErrorCode, Failure, FailureKind, KeelsonError, PermanentError, Timeout
from .keys import Change, Counters, Entry, Keys, Watch
from .limits import Limit, Limits, Usage
from .payload import PayloadCodec
from .queues import Job, Queue, QueueInfo, Undelivered, undelivered
from .run import Child, Run, Selected, StepOptions
from .runs import History, OpenStep, RunInfo, Runs, Schedule, StepRecord
from .scope import Pending, Scope, Started
from .search import OwedCompensation, RunFilter, RunStatus, Tags, WaitKind
from .streams import GroupStream, Record, StreamInfo, Streams
from .tx import Outbox, Tx
from .updates import Request, Update
from .worker import StepEvent, Worker
from .workflows import ContinueAsNew, IdPolicy, NewRun, Signal, Workflow

__all__ = [
    "ApplicationError", "BulkInfo", "Bulks", "Change", "Child", "Client", "CodecError", "ContinueAsNew", "Counters", "DecodeError",
    "Duration", "Entry", "ErrorCode", "Failure", "FailureKind", "GroupStream", "History", "IdPolicy", "Job", "KeelsonError", "Keys",
    "Limit", "Limits", "NewRun", "OpenStep", "Outbox", "OwedCompensation", "PayloadCodec", "Pending", "PermanentError", "Queue",
    "QueueInfo", "Record", "Request", "Run", "RunFilter", "RunInfo", "RunStatus", "Runs", "Schedule", "Scope", "Selected", "Signal",
    "Started", "StepEvent", "StepOptions", "StepRecord", "StreamInfo", "Streams", "Tags", "Timeout", "Tx", "Undelivered", "Update", "Usage",
    "WaitKind", "Watch", "Worker", "Workflow", "attempt_token", "check_canceled", "checkpoint", "connect", "undelivered",
]  # fmt: skip
