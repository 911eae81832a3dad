"""Client of a Keymine cluster: ``keymine.connect().profile(dataframe).keys``."""

from keymine.client import Client, connect
from keymine.errors import KeymineError
from keymine.joins import ForeignKeys, Inclusion, JoinReport, JoinSide, JoinValue
from keymine.results import Dependency, Diff, Profile, Rule
from keymine.rules import CheckReport, Explanation, Row, RuleCheck, ViolatingRow, Violations
from keymine.series import Load, Series
from keymine.tables import Snapshot, Table

__all__ = [
    "CheckReport",
    "Client",
    "Dependency",
    "Diff",
    "Explanation",
    "ForeignKeys",
    "Inclusion",
    "JoinReport",
    "JoinSide",
    "JoinValue",
    "KeymineError",
    "Load",
    "Profile",
    "Row",
    "Rule",
    "RuleCheck",
    "Series",
    "Snapshot",
    "Table",
    "ViolatingRow",
    "Violations",
    "connect",
]
