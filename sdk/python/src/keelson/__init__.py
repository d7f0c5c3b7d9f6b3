"""The client for Keelson: keys, transactions, streams, queues, and the runs of workflows. Begin with `connect`."""

from ._services import check_canceled
from ._wire import Duration
from .client import Client, connect
from .errors import CodecError, DecodeError, ErrorCode, Failure, FailureKind, KeelsonError
from .keys import Change, Counters, Entry, Keys, Watch
from .limits import Limit, Limits, Usage
from .payload import PayloadCodec
from .queues import Job, Queue, QueueInfo, Undelivered, undelivered
from .runs import History, OpenStep, RunInfo, Runs, RunStatus, Schedule, StepRecord
from .scope import Pending, Scope, Started
from .streams import GroupStream, Record, StreamInfo, Streams
from .tx import Tx
from .workflows import IdPolicy, NewRun, Signal, Workflow

__all__ = [
    "Change", "Client", "CodecError", "Counters", "DecodeError", "Duration", "Entry", "ErrorCode", "Failure", "FailureKind",
    "GroupStream", "History", "IdPolicy", "Job", "KeelsonError", "Keys", "Limit", "Limits", "NewRun", "OpenStep", "PayloadCodec",
    "Pending", "Queue", "QueueInfo", "Record", "RunInfo", "RunStatus", "Runs", "Schedule", "Scope", "Signal", "Started", "StepRecord",
    "StreamInfo", "Streams", "Tx", "Undelivered", "Usage", "Watch", "Workflow", "check_canceled", "connect", "undelivered",
]  # fmt: skip
