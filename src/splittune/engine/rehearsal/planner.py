"""Decides when and how much to train on generated notes, so that the back keeps a site that is absent.

When a site's steps stop, the averaged weights still know its text. A frozen copy of them then generates
notes in its place. No upload is kept (journal/0166, 0650).
"""

import math
import random
from collections.abc import Callable, Collection, Mapping
from pathlib import Path

import numpy as np
import numpy.typing as npt

from splittune.engine.rehearsal.teacher import StepOrigin, Teacher
from splittune.engine.schedule import get_average_window_tokens
from splittune.job.training_settings import TrainingSettings
from splittune.model.weight_arrays import FrontLoader, WeightSource
from splittune.protocol.messages import StepPayload
from splittune.protocol.step_records import REHEARSAL_SITE

_MIN_WINDOW_TOKENS = 2048
_WINDOW_FRACTION = 0.01  # Of all tokens.
_MAX_WINDOW_FRACTION = (
    0.04  # Of average_window_tokens, so that a teacher is frozen before the average forgets.
)
# A small site's window is long enough for this many of its tokens, or chance alone would make it absent.
_MIN_EXPECTED_TOKENS = 400
# Between these ratios a site keeps its state, so that noise does not restart its teacher.
_ABSENT_SHARE_RATIO, _PRESENT_SHARE_RATIO = 0.25, 0.5
_MIN_TEACHER_SHARE, _MIN_TEACHER_TOKENS = 0.02, 10_000  # Of its sites together.
_MAX_TEACHER_COUNT = 2
# Rehearsal is overdue if it lags by this fraction of the average's window, and expires at a multiple of that.
_OVERDUE_WINDOW_FRACTION = 0.25
_EXPIRY_FACTOR = 4


class SiteShares:
    """Compares each site's share of the recent tokens with its share of all tokens."""

    def __init__(self, average_window_tokens: int) -> None:
        self.absent_shares: dict[str, float] = {}  # Of all tokens, by absent site.
        self.window_tokens = float(_MIN_WINDOW_TOKENS)
        self.average_window_tokens = average_window_tokens
        self.token_counts: dict[str, int] = {}
        self._indexes: dict[str, int] = {}  # Of the sites of token_counts, in order.
        self._recent_shares = np.zeros(0)  # NaN for a site that has none.

    def update_counts(
        self, site_token_counts: Mapping[str, int], excluded_sites: Collection[str] = ()
    ) -> int:
        """Take each site's committed tokens so far, and return the number that are new.

        excluded_sites count in no share or total, so they are never absent.
        """
        sites = list(site_token_counts)
        previous_counts, recent_shares = self._align_sites(sites)
        is_included = ~self._select_sites((REHEARSAL_SITE, *excluded_sites))
        counts = np.fromiter(site_token_counts.values(), np.int64, len(sites)) * is_included
        new_counts = np.maximum(0, counts - previous_counts)
        total_count, new_count = int(counts.sum()), int(new_counts.sum())
        was_absent = self._select_sites(self.absent_shares) & is_included
        self.absent_shares = {sites[i]: self.absent_shares[sites[i]] for i in np.flatnonzero(was_absent)}
        self.token_counts, recent_total = dict(site_token_counts), np.nansum(self._recent_shares)
        self._recent_shares = recent_shares
        if not new_count:
            return 0
        max_window_tokens = _MAX_WINDOW_FRACTION * self.average_window_tokens
        self.window_tokens = max(_MIN_WINDOW_TOKENS, min(_WINDOW_FRACTION * total_count, max_window_tokens))
        shares, included_total = counts / total_count, np.nansum(recent_shares[is_included])
        recent_shares = recent_shares * (recent_total / included_total if included_total else np.nan)
        recent_shares = np.where(np.isnan(recent_shares), shares, recent_shares)
        # One round never decides, however large: a site's devices may all miss it.
        decays = np.exp(-new_count * np.minimum(1 / self.window_tokens, shares / _MIN_EXPECTED_TOKENS))
        decays = np.maximum(decays, 0.5)
        recent_shares = decays * recent_shares + (1 - decays) * new_counts / new_count
        self._recent_shares = np.where(is_included, recent_shares, np.nan)
        limits = shares * np.where(was_absent, _PRESENT_SHARE_RATIO, _ABSENT_SHARE_RATIO)
        self.absent_shares = {sites[i]: shares.item(i) for i in np.flatnonzero(self._recent_shares < limits)}
        return new_count

    def select_absent_since(self, sites: set[str], earlier_counts: Mapping[str, int]) -> set[str]:
        """Return those of the absent sites that were already absent when token_counts was earlier_counts."""
        pairs = zip(self.token_counts.items(), np.isnan(self._recent_shares).tolist(), strict=True)
        counts = {site: count - earlier_counts.get(site, 0) for (site, count), is_nan in pairs if not is_nan}
        max_count = _ABSENT_SHARE_RATIO * sum(counts.values())
        return {
            site
            for site in sites
            if counts[site] < min(self.absent_shares[site] * max_count, _MIN_EXPECTED_TOKENS)
        }

    def mark_absent(self, sites: Collection[str]) -> None:
        """Call after the first update_counts, which has no recent tokens to compare with."""
        for site in sites:
            if (index := self._indexes.get(site)) is not None and self._recent_shares[index] > 0:
                self.absent_shares[site], self._recent_shares[index] = self._recent_shares.item(index), 0.0

    def _align_sites(self, sites: list[str]) -> tuple[npt.NDArray[np.int64], npt.NDArray[np.float64]]:
        """Index sites, and return the previous count and the recent share of each."""
        counts = np.fromiter(self.token_counts.values(), np.int64, len(self.token_counts))
        if sites == list(self._indexes):
            return counts, self._recent_shares
        indexes = np.array([self._indexes.get(site, -1) for site in sites], np.intp)
        self._indexes = {site: index for index, site in enumerate(sites)}
        return np.append(counts, 0)[indexes], np.append(self._recent_shares, np.nan)[indexes]

    def _select_sites(self, sites: Collection[str]) -> npt.NDArray[np.bool_]:
        is_selected = np.zeros(len(self._indexes), bool)
        is_selected[[self._indexes[site] for site in sites if site in self._indexes]] = True
        return is_selected


class Rehearsal:
    """One member's part. Not thread-safe, except that close() interrupts take_step. Call it when done."""

    def __init__(
        self,
        front: FrontLoader,
        settings: TrainingSettings,
        rng: random.Random,
        *,
        keeps_priority: bool = False,
    ) -> None:
        """Set keeps_priority if rounds wait for take_step; see `BackgroundProcess`."""
        self._keeps_priority = keeps_priority
        self.due_token_count = 0.0
        self.token_ratio = 0.0  # Generated tokens for each token of a device, over the whole pool.
        self._overdue_token_count = 0.0
        self._front = front
        self._settings = settings
        self._rng = rng
        self._shares = SiteShares(settings.average_window_tokens)
        self._teachers: dict[Teacher, set[str]] = {}  # With the absent sites for which each generates.
        self._initial_counts: dict[Teacher, Mapping[str, int]] = {}  # Unknown for a restored teacher.

    @property
    def needs_teacher(self) -> bool:
        """Whether the caller should pass the averaged weights to add_teacher, before they forget."""
        sites = self._find_uncovered_sites()
        return (
            self._settings.get_rehearsal_ratio() > 0
            and self._sum_shares(sites) >= _MIN_TEACHER_SHARE
            and sum(self._shares.token_counts[site] for site in sites) >= _MIN_TEACHER_TOKENS
        )

    @property
    def is_overdue(self) -> bool:
        """Whether further steps of devices would make the average forget the absent sites."""
        return self.due_token_count > self._overdue_token_count

    @property
    def teacher_count(self) -> int:
        return len(self._teachers)

    def close(self) -> None:
        for teacher in list(self._teachers):
            self._remove_teacher(teacher)

    def discard_teachers(self, is_obsolete: Callable[[int], bool]) -> None:
        """Remove the teachers whose version is_obsolete. Call update_counts next."""
        for teacher in [teacher for teacher in self._teachers if is_obsolete(teacher.version)]:
            self._remove_teacher(teacher)

    def update_settings(self, settings: TrainingSettings) -> None:
        """They apply from the next update_counts."""
        self._settings, self._shares.average_window_tokens = settings, settings.average_window_tokens

    def update_counts(
        self,
        site_token_counts: Mapping[str, int],
        member_count: int = 1,
        excluded_sites: Collection[str] = (),
        *,
        has_missed_rounds: bool = False,
    ) -> None:
        """Take each site's committed tokens so far. Tokens of sites that are present make others due.

        If has_missed_rounds, the new tokens make none due, since the other members have rehearsed for them.
        """
        new_count = self._shares.update_counts(site_token_counts, excluded_sites)
        if has_missed_rounds:
            new_count = 0
        for teacher, sites in list(self._teachers.items()):
            sites.intersection_update(self._shares.absent_shares)
            if self._sum_shares(sites) < _MIN_TEACHER_SHARE / 2:
                self._remove_teacher(teacher)
        # A small site's absence shows late. A teacher from its departure knows it better than a new one.
        for teacher, counts in self._initial_counts.items():
            if sites := self._find_uncovered_sites():
                self._teachers[teacher] |= self._shares.select_absent_since(sites, counts)
        share = sum(map(self._sum_shares, self._teachers.values()))
        max_ratio = self._settings.get_rehearsal_ratio()
        self.token_ratio = min(share / (1 - share) if share < 1 else math.inf, max_ratio)
        ratio = self.token_ratio / member_count
        window_tokens = get_average_window_tokens(sum(site_token_counts.values()), self._settings)
        self._overdue_token_count = ratio * max(_MIN_WINDOW_TOKENS, _OVERDUE_WINDOW_FRACTION * window_tokens)
        max_count = max(_EXPIRY_FACTOR * self._overdue_token_count, ratio * new_count)
        self.due_token_count = min(self.due_token_count + ratio * new_count, max_count)

    def list_teachers(self) -> list[tuple[int, frozenset[str]]]:
        """Return each teacher's version and sites."""
        return [(teacher.version, frozenset(sites)) for teacher, sites in self._teachers.items()]

    def restore_teacher(self, version: int, back: Path, sites: Collection[str]) -> None:
        """Continue with a teacher of an earlier process. Call after the first update_counts."""
        self._shares.mark_absent(sites)
        self.add_teacher(version, back)
        self._initial_counts.clear()

    def add_teacher(self, version: int, back: WeightSource | Path) -> None:
        sites = self._find_uncovered_sites()
        if len(self._teachers) == _MAX_TEACHER_COUNT:
            # The new teacher knows the sites of the one that it replaces from their rehearsal.
            replaced = min(self._teachers, key=lambda teacher: self._sum_shares(self._teachers[teacher]))
            sites |= self._teachers[replaced]
            self._remove_teacher(replaced)
        teacher = Teacher(self._front, version, back, self._rng, self._keeps_priority)
        self._teachers[teacher], self._initial_counts[teacher] = sites, self._shares.token_counts

    def take_step(self) -> tuple[StepOrigin, StepPayload]:
        """Block until a step is generated. Requires due_token_count > 0."""
        origin, payload = self._select_teacher().take_step()
        self.due_token_count -= payload.token_count
        return origin, payload

    def poll_step(self, timeout_seconds: float) -> tuple[StepOrigin, StepPayload] | None:
        """Like take_step; see `Teacher.poll_step`."""
        if step := self._select_teacher().poll_step(timeout_seconds):
            self.due_token_count -= step[1].token_count
        return step

    def _select_teacher(self) -> Teacher:
        shares = list(map(self._sum_shares, self._teachers.values()))
        return self._rng.choices(list(self._teachers), shares)[0]

    def _find_uncovered_sites(self) -> set[str]:
        return set(self._shares.absent_shares).difference(*self._teachers.values())

    def _sum_shares(self, sites: set[str]) -> float:
        return math.fsum(self._shares.absent_shares[site] for site in sites)

    def _remove_teacher(self, teacher: Teacher) -> None:
        del self._teachers[teacher]
        self._initial_counts.pop(teacher, None)
        teacher.close()
