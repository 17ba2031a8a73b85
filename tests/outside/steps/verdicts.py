"""The kinds of case. Each decorator says how its case is played, and what counts as a broken promise.

A case ends `ok`, `FAILED` (a promise was broken) or `UNPROVEN` (its set-up or its control did not happen).
"""
import sys
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

from ferro import Network

Case = Callable[..., Any]

# With a case's name added, this command plays it and prints its verdict.
PLAY = [sys.executable, "-B", str(Path(__file__).resolve().parents[1] / "play.py")]


class Failed(Exception):
    """The promise was broken. Any other exception leaves the case unproven."""


class Unproven(Exception):
    """The set-up or the control did not happen."""


Broken = Failed


def played_by(play: Callable[[], object], function: Case) -> Case:
    vars(function)["play"] = play
    return function


def in_ci(function: Case) -> Case:
    """CI runs this case, although no bug's page names it."""
    vars(function)["is_in_ci"] = True
    return function


def case(function: Case) -> Case:
    """It has its own control, and raises `Failed`."""
    return played_by(function, function)


def asserting_case(function: Case) -> Case:
    """A failed assertion is a broken promise."""
    def play() -> None:
        try:
            function()
        except AssertionError as error:
            raise Failed(error) from error
    return played_by(play, function)


def directly_asserting_case(function: Case) -> Case:
    """Only an assertion in the case itself is a promise. Those in its steps check the set-up."""
    def play() -> None:
        try:
            function()
        except AssertionError as error:
            *_, (frame, _) = traceback.walk_tb(error.__traceback__)
            raise (Failed if frame.f_code is function.__code__ else Unproven)(error) from error
    return played_by(play, function)


def controlled_case(function: Case) -> Case:
    """`function(is_trigger)` runs without its trigger, and then with it."""
    return played_by(lambda: (function(False), function(True)), function)


def reporting_case(function: Case) -> Case:
    """The same, but it returns None if the promise was kept, and otherwise what was seen."""
    def play() -> None:
        if (seen := function(False)) is not None:
            raise Unproven(f"the control failed: {seen}")
        if seen := function(True):
            raise Failed(seen)
    return played_by(play, function)


def network_case(**layout: int) -> Callable[[Case], Case]:
    """`function(*nodes)` gets a new network, and asserts."""
    def decorate(function: Case) -> Case:
        def play() -> None:
            try:
                with Network(**layout) as nodes:
                    function(*nodes)
            except AssertionError as error:
                raise Failed(error) from error
        return played_by(play, function)
    return decorate


def controlled_network_case(**layout: int) -> Callable[[Case], Case]:
    """`function(is_trigger, *nodes)` gets a new network without its trigger, and then another with it."""
    def decorate(function: Case) -> Case:
        def play() -> None:
            try:
                with Network(**layout) as nodes:
                    function(False, *nodes)
            except Failed as error:
                raise Unproven(f"the control failed: {error}") from error
            with Network(**layout) as nodes:
                function(True, *nodes)
        return played_by(play, function)
    return decorate
