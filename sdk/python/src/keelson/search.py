"""Choosing runs by their tags and their state."""

from collections.abc import Mapping
from datetime import datetime
from typing import Any, Literal, TypeAlias, TypedDict

from ._wire import named, named_if_given, time_ms
from .errors import invalid

RunStatus: TypeAlias = Literal["ready", "running", "waiting", "paused", "completed", "failed", "canceled", "terminated"]
WaitKind: TypeAlias = Literal["signal", "timer", "child", "retry", "limit"]
"""Something that a run can wait for. A timer is a sleep or a delayed start, and not the time-out of another wait."""
OwedCompensation: TypeAlias = Literal["failed", "in_doubt"]
"""Why a run may have left standing what it should have undone. Such a run is listed in `undelivered` too."""
Tags: TypeAlias = Mapping[str, str]
"""Names and values by which runs are found. A run has up to 16. They are never encrypted."""


class RunFilter(TypedDict, total=False):
    """Chooses the runs that meet all of its conditions. Those that are `failing` are blocked, or are repeating a step."""

    workflow: str | None
    status: RunStatus | None
    created_after: datetime | None
    created_before: datetime | None
    failing: bool
    owes_compensation: bool
    unfinished: bool
    tags: Tags | None
    id_prefix: str | None
    waiting_for: WaitKind | None
    awaited_signal: str | None


def tags_of(tags: Tags | None) -> list[dict[str, str]]:
    """They are in the order of their names, so that equal requests have equal bytes."""
    pairs = [(named("tag's name", name), named(f"value of the tag {name!r}", value)) for name, value in (tags or {}).items()]
    return [{"name": name, "value": value} for name, value in sorted(pairs)]


def filter_of(which: RunFilter) -> dict[str, Any]:
    """Gives the fields of a ListRuns."""
    if unknown := which.keys() - RunFilter.__optional_keys__:
        raise invalid(f"a filter of runs has no condition {min(unknown)!r}")
    status, kind = which.get("status"), which.get("waiting_for")
    return {
        "workflow": named_if_given("workflow", which.get("workflow")),
        "status": status and f"RUN_STATUS_{status.upper()}",
        "created_after_ms": time_ms(which.get("created_after")),
        "created_before_ms": time_ms(which.get("created_before")),
        "failing": which.get("failing"),
        "owes_compensation": which.get("owes_compensation"),
        "unfinished": which.get("unfinished"),
        "tags": tags_of(which.get("tags")),
        "id_prefix": named_if_given("prefix of the id", which.get("id_prefix")),
        "waiting_for": kind and f"WAIT_KIND_{kind.upper()}",
        "awaited_signal": named_if_given("signal's name", which.get("awaited_signal")),
    }
