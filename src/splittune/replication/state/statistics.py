"""The part of the ledger that monitoring reads: totals, recent losses and outliers, by site.

Admission and rehearsal read it too, to choose which steps to propose. No round's outcome depends on it, and
the state digest does not cover it. Its size is bounded, and a round is added after its acks,
with array operations whose results are the same on every CPU (journal/0175).
"""

import copy
from collections.abc import Sequence, Set
from itertools import compress
from typing import Literal

import msgspec
import numpy as np
import numpy.typing as npt

from splittune.protocol.step_records import StepRecords, is_uploaded
from splittune.replication.state.outliers import SUSPECT_DTYPE, OutlierScores
from splittune.replication.state.step_observations import OBSERVATION_DTYPE, Observations

OTHER_SITES = "(other)"
MAX_SITE_COUNT = 8192
POOL_INDEX = 0  # The row that covers all sites.
SITE_WARNING_SCORE_THRESHOLD = 32
# A recent mean covers about an eighth of its tokens so far, within these limits.
_MIN_WINDOW_TOKENS, _MAX_WINDOW_TOKENS = 512, 8192
_MIN_BEST_TOKENS = 4096  # Fewer give a minimum that is mostly noise.
_INITIAL_TOKENS = 1024
_MIN_REFERENCE_TOKENS = 256
_MIN_RISE_RATIO = 1.1  # Of a site's first-pass loss to its best. Every warning needs a larger rise.
_OUTLIER_MARGIN_NATS = 2.0
_MIN_PROGRESS_NATS = 0.75  # A fall of a site's loss that restarts its outlier score. Less can be noise.
# One rare token can have a loss above 1,000, so a step's mean is limited before it enters a recent mean.
MAX_LOSS_NATS = 16.0
_MAX_SAMPLE_COUNT = 2048
_MAX_SAMPLES_PER_ROUND = 256
_DEVICES_PER_SITE = 8

# A mean over recent tokens: sums that decay with each new token.
_MEAN_DTYPE = np.dtype(
    [
        ("token_count", "<f8"),  # Since the first round; does not decay.
        ("weight", "<f8"),
        ("loss_sum", "<f8"),
        ("correct_sum", "<f8"),
        ("version", "<u8"),  # The version that scored the last tokens.
        ("unix_time", "<f8"),
    ]
)
_STORED_SITE_DTYPE = np.dtype(
    [
        ("step_count", "<u8"),
        ("token_count", "<u8"),
        # These three and outlier_score omit generated steps and those that count against a device.
        ("unseen", _MEAN_DTYPE),  # Notes on their first pass.
        ("repeated", _MEAN_DTYPE),  # Other notes, and all notes of devices that do not report passes.
        ("training", _MEAN_DTYPE),  # Both.
        ("reference", _MEAN_DTYPE),  # Uploaded steps that are not outlying.
        ("initial_loss", "<f8"),  # The training loss after _INITIAL_TOKENS; 0 until then.
        ("best_unseen_loss", "<f8"),  # 0 until _MIN_BEST_TOKENS.
        ("outlier_score", "<i8"),  # A cumulative-sum test over rounds in which most steps are far outlying.
    ]
)
# The first-pass loss of a site without one group of its devices.
_TRIMMED_DTYPE = np.dtype(
    [
        ("token_count", "<f8"),  # This and the next two are as in _MEAN_DTYPE.
        ("weight", "<f8"),
        ("loss_sum", "<f8"),
        ("best_loss", "<f8"),  # The minimum of that mean outside the site's rises; 0 until _MIN_BEST_TOKENS.
        ("rise_weight", "<f8"),  # This and the next cover only the tokens since the start of the site's rise.
        ("rise_loss_sum", "<f8"),
    ]
)
# `_State` holds the further fields separately, so that earlier releases can read it.
_SITE_DTYPE = np.dtype(
    [
        *_STORED_SITE_DTYPE.descr,
        # Element i omits the devices whose key has the remainder i. See `_add_trimmed_tokens`.
        ("trimmed", _TRIMMED_DTYPE, (_DEVICES_PER_SITE,)),
        ("outlier_baseline", "<f8"),  # The training loss when outlier_score last started to count.
    ]
)
_RAW_SITE_DTYPE = np.dtype(f"V{_SITE_DTYPE.itemsize}")  # NumPy copies a structured row field by field.
_STORED_SITE_FIELDS = list(_STORED_SITE_DTYPE.names or ())
_SAMPLE_DTYPE = np.dtype([("device_key", "<u8"), ("scalar", "<f4"), ("linearized_scalar", "<f4")])
_Floats = npt.NDArray[np.float64]


class _State(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    site_names: list[str] = []
    sites: bytes = bytes(_STORED_SITE_DTYPE.itemsize)
    outliers: bytes = b""
    suspect_ids: list[str] = []
    scalar_samples: bytes = b""
    site_device_keys: bytes = b""
    generated_device_count: int = 0
    trimmed_means: bytes = b""
    outlier_baselines: bytes = b""


_decode_observations = msgspec.msgpack.Decoder(Observations).decode


class TrainingStatistics:
    def __init__(self, encoded_state: bytes = b"") -> None:
        """encoded_state is a result of `export_state`, or empty for no steps."""
        state = msgspec.msgpack.decode(encoded_state, type=_State) if encoded_state else _State()
        self.site_indexes = {name: index for index, name in enumerate(state.site_names, 1)}
        self.sites = _decode_sites(state)
        self.outliers = OutlierScores(state.outliers, state.suspect_ids)
        self.scalar_samples = np.frombuffer(state.scalar_samples, _SAMPLE_DTYPE)  # Oldest first.
        self.generated_device_count = state.generated_device_count  # Of rehearsal.
        # For each site and each remainder of a device key, the last such device, or 0.
        self._site_device_keys = (
            np.frombuffer(state.site_device_keys, "<u8").reshape(-1, _DEVICES_PER_SITE).copy()
        )

    def copy(self) -> "TrainingStatistics":
        """Return statistics whose `add_round` does not change these."""
        other = copy.copy(self)
        other.site_indexes = dict(self.site_indexes)
        other.sites = self.sites.view(_RAW_SITE_DTYPE).copy().view(_SITE_DTYPE)
        other.outliers, other._site_device_keys = copy.copy(self.outliers), self._site_device_keys.copy()
        return other

    def export_state(self) -> bytes:
        state = _State(
            site_names=list(self.site_indexes),
            sites=self.sites[_STORED_SITE_FIELDS].astype(_STORED_SITE_DTYPE).tobytes(),
            outliers=self.outliers.rows.tobytes(),
            suspect_ids=self.outliers.device_ids.tolist(),
            scalar_samples=self.scalar_samples.tobytes(),
            site_device_keys=self._site_device_keys.tobytes(),
            generated_device_count=self.generated_device_count,
            trimmed_means=self.sites["trimmed"].tobytes(),
            outlier_baselines=self.sites["outlier_baseline"].tobytes(),
        )
        return msgspec.msgpack.encode(state)

    def find_rejected_sites(self, revoked_device_keys: Set[int]) -> set[str]:
        """Return the sites that are outlying, and those in whose sample most devices are revoked."""
        is_rejected = self.sites["outlier_score"] >= SITE_WARNING_SCORE_THRESHOLD
        for index, keys in enumerate(self._site_device_keys.tolist() if revoked_device_keys else ()):
            revoked_count = sum(key in revoked_device_keys for key in keys)
            is_rejected[index] |= 2 * revoked_count > len(keys) - keys.count(0)
        return set(compress(self.site_indexes, is_rejected[1:].tolist()))

    def add_round(self, records: StepRecords, encoded_observations: Sequence[bytes]) -> None:
        """encoded_observations is in the order of records. It is empty in the logs of release 0.1.0."""
        if not encoded_observations:
            return
        parts = list(map(_decode_observations, encoded_observations))
        rows = np.frombuffer(b"".join(part.rows for part in parts), OBSERVATION_DTYPE)
        table_indexes = np.concatenate(list(map(self._index_sites, parts)))  # Into self.sites, by step.
        table = self.sites.view(_RAW_SITE_DTYPE)
        if new_count := len(self.site_indexes) + 1 - len(table):
            table = np.concatenate([table, np.zeros(new_count, _RAW_SITE_DTYPE)])
            self.sites = table.view(_SITE_DTYPE)
        # The work follows the round's size: sites has only the pool's row and those of the round's sites.
        is_present = np.bincount(np.append(table_indexes, POOL_INDEX), minlength=len(table)) > 0
        sites, site_indexes = table[is_present].view(_SITE_DTYPE), (is_present.cumsum() - 1)[table_indexes]
        unix_time = max(part.unix_time for part in parts)
        version = int(records["scored_version"][-1])

        def sum_by_site(values: _Floats | npt.NDArray[np.bool_] | None = None) -> _Floats:
            sums = np.bincount(site_indexes, values, len(sites)).astype(np.float64)
            sums[POOL_INDEX] = sums.cumsum()[-1]  # Unlike `sum`, it adds in a fixed order.
            return sums

        token_counts = records["token_count"].astype(np.float64)
        step_losses = np.minimum(records["loss"], MAX_LOSS_NATS) * token_counts
        is_inlier = ~rows["is_outlying"] & is_uploaded(records)
        reference_sums = (
            sum_by_site(token_counts * is_inlier),
            sum_by_site(step_losses * is_inlier),
        )
        _add_tokens(sites["reference"], *reference_sums, 0.0, version, unix_time)
        limits = _compute_outlier_limits(sites)
        is_kept = ~self._add_outliers(records, rows, table_indexes, parts, unix_time, limits[site_indexes])
        is_kept &= is_uploaded(records)
        step_unseen_losses = np.minimum(rows["unseen_loss_sum"], MAX_LOSS_NATS * rows["unseen_token_count"])
        unseen_tokens, unseen_losses, correct_counts, tokens, loss_sums = (
            sum_by_site(values * is_kept)
            for values in (
                rows["unseen_token_count"],
                step_unseen_losses,
                rows["unseen_correct_count"],
                token_counts,
                step_losses,
            )
        )
        _add_tokens(sites["unseen"], unseen_tokens, unseen_losses, correct_counts, version, unix_time)
        trimmed_tokens, trimmed_losses = (
            _sum_without_each_group(values * is_kept, records, site_indexes, len(sites))
            for values in (rows["unseen_token_count"], step_unseen_losses)
        )
        _add_trimmed_tokens(sites, trimmed_tokens, trimmed_losses, unseen_tokens)
        _add_tokens(
            sites["repeated"], tokens - unseen_tokens, loss_sums - unseen_losses, 0.0, version, unix_time
        )
        _add_tokens(sites["training"], tokens, loss_sums, 0.0, version, unix_time)
        sites["step_count"] += sum_by_site().astype(np.uint64)
        sites["token_count"] += sum_by_site(token_counts).astype(np.uint64)
        kept_counts = sum_by_site(is_kept)
        # A model that has learned little is near a uniform guess on all text, so that alone names no site.
        exceeds_loss_limit = rows["is_outlying"] & (records["loss"] > limits[POOL_INDEX])
        is_outlying = 2 * sum_by_site(is_inlier & is_kept) < kept_counts
        changes = np.where(is_outlying, 2 * sum_by_site(exceeds_loss_limit & is_kept) > kept_counts, -2) * (
            kept_counts > 0
        )
        _restart_outlier_scores(sites)
        sites["outlier_score"] = np.clip(
            sites["outlier_score"] + changes, 0, 2 * SITE_WARNING_SCORE_THRESHOLD
        )
        _update_baselines(sites)
        table[is_present] = sites.view(_RAW_SITE_DTYPE)
        self._add_samples(records, rows)
        self._add_devices(records, table_indexes)

    def _index_sites(self, part: Observations) -> npt.NDArray[np.intp]:
        """Return the row of each step's site."""
        indexes = [self.site_indexes.get(name) or self._add_site(name) for name in part.sites]
        return np.array(indexes, np.intp).take(np.frombuffer(part.rows, OBSERVATION_DTYPE)["site_index"])

    def _add_site(self, name: str) -> int:
        name = name if len(self.site_indexes) < MAX_SITE_COUNT else OTHER_SITES
        return self.site_indexes.setdefault(name, len(self.site_indexes) + 1)

    def _add_devices(self, records: StepRecords, site_indexes: npt.NDArray[np.intp]) -> None:
        if new_count := len(self.sites) - len(self._site_device_keys):
            self._site_device_keys = np.pad(self._site_device_keys, ((0, new_count), (0, 0)))
        keys = records["device_key"]
        self._site_device_keys[site_indexes, keys % _DEVICES_PER_SITE] = keys
        self.generated_device_count += int(
            np.count_nonzero((records["sequence"] == 1) & ~is_uploaded(records))
        )

    def _add_outliers(
        self,
        records: StepRecords,
        rows: npt.NDArray[np.void],
        site_indexes: npt.NDArray[np.intp],
        parts: Sequence[Observations],
        unix_time: float,
        step_limits: _Floats,
    ) -> npt.NDArray[np.bool_]:
        """Count each outlying step against its device if it is far above its site's other steps too.

        Unfamiliar text raises the loss of a whole site, so it counts against none of its devices.
        """
        is_counted: npt.NDArray[np.bool_] = rows["is_outlying"] & (records["loss"] > step_limits)
        is_counted &= is_uploaded(records)
        outliers = np.ones(np.count_nonzero(is_counted), SUSPECT_DTYPE)
        outliers["device_key"] = records["device_key"][is_counted]
        outliers["site_index"] = site_indexes[is_counted]
        outliers["loss_sum"] = records["loss"][is_counted]
        outliers["unix_time"] = unix_time
        device_ids = np.array([device_id for part in parts for device_id in part.outlying_device_ids], object)
        counted_ids = device_ids[is_counted[rows["is_outlying"]]].tolist()
        self.outliers.add_steps(records["device_key"], outliers, counted_ids)
        return is_counted

    def _add_samples(self, records: StepRecords, rows: npt.NDArray[np.void]) -> None:
        indexes = np.flatnonzero(~np.isnan(rows["linearized_scalar"]) & is_uploaded(records))
        indexes = indexes[:: len(indexes) // _MAX_SAMPLES_PER_ROUND + 1]
        samples = np.empty(len(indexes), _SAMPLE_DTYPE)
        samples["device_key"], samples["scalar"] = records["device_key"][indexes], records["scalar"][indexes]
        samples["linearized_scalar"] = rows["linearized_scalar"][indexes]
        self.scalar_samples = np.concatenate([self.scalar_samples, samples])[-_MAX_SAMPLE_COUNT:]


def compute_means(means: npt.NDArray[np.void], field: str = "loss_sum") -> _Floats:
    """Return field per token for each row of _MEAN_DTYPE, and 0 for a row without tokens."""
    return np.asarray(means[field] / np.maximum(means["weight"], 1))


def compute_trimmed_losses(sites: npt.NDArray[np.void]) -> tuple[_Floats, _Floats]:
    """Return each first-pass loss and its baseline, without the group of devices that explains a rise best.

    The baseline is at most the site's, since the devices that had the best loss may have been others.
    It is 0 if the tokens during the rise, or before it, are too few.
    """
    trimmed = sites["trimmed"]
    baselines = np.minimum(trimmed["best_loss"], sites["best_unseen_loss"][:, None])
    baselines *= trimmed["rise_weight"] >= _MIN_REFERENCE_TOKENS
    losses = trimmed["rise_loss_sum"] / np.maximum(trimmed["rise_weight"], 1)
    ratios = np.divide(losses, baselines, out=np.full(losses.shape, np.inf), where=baselines != 0)
    indexes = np.arange(len(sites)), ratios.argmin(1)
    return losses[indexes], baselines[indexes]


def _compute_outlier_limits(sites: npt.NDArray[np.void]) -> _Floats:
    """Return, for each row of sites, the loss above which a step is far from its ordinary steps."""
    reference = sites["reference"]
    has_reference = reference["token_count"] >= _MIN_REFERENCE_TOKENS
    return np.where(has_reference, compute_means(reference) + _OUTLIER_MARGIN_NATS, np.inf)


def _add_trimmed_tokens(
    sites: npt.NDArray[np.void], token_counts: _Floats, loss_sums: _Floats, site_token_counts: _Floats
) -> None:
    """Only tokens since the start of a rise can refute it, and they decay with the whole site's."""
    unseen, trimmed = sites["unseen"], sites["trimmed"]
    best_losses = sites["best_unseen_loss"]
    has_risen = ((best_losses > 0) & (compute_means(unseen) > _MIN_RISE_RATIO * best_losses))[:, None]
    rise_decays = _compute_decays(unseen, site_token_counts)[:, None] * has_risen
    trimmed["token_count"] += token_counts
    decays = _compute_decays(trimmed, token_counts)
    for name, values in (("weight", token_counts), ("loss_sum", loss_sums)):
        trimmed[name] = trimmed[name] * decays + values
        trimmed[f"rise_{name}"] = trimmed[f"rise_{name}"] * rise_decays + values
    trimmed["best_loss"] = np.where(
        has_risen, trimmed["best_loss"], _lower_best_losses(trimmed, trimmed["best_loss"])
    )


def _restart_outlier_scores(sites: npt.NDArray[np.void]) -> None:
    """Name no site while the model learns its text. The loss of wrong labels soon stops falling."""
    scores, baselines = sites["outlier_score"], sites["outlier_baseline"]
    losses = compute_means(sites["training"])
    is_noisy = sites["training"]["token_count"] < _MIN_WINDOW_TOKENS
    np.copyto(baselines, losses, where=(scores == 0) | is_noisy)
    has_progress = (scores < SITE_WARNING_SCORE_THRESHOLD) & (losses < baselines - _MIN_PROGRESS_NATS)
    scores[has_progress], baselines[has_progress] = 0, losses[has_progress]


def _update_baselines(sites: npt.NDArray[np.void]) -> None:
    is_due = (sites["initial_loss"] == 0) & (sites["training"]["token_count"] >= _INITIAL_TOKENS)
    np.copyto(sites["initial_loss"], compute_means(sites["training"]), where=is_due)
    sites["best_unseen_loss"] = _lower_best_losses(sites["unseen"], sites["best_unseen_loss"])


def _lower_best_losses(means: npt.NDArray[np.void], best_losses: _Floats) -> _Floats:
    losses = compute_means(means)
    is_best = ((best_losses == 0) | (losses < best_losses)) & (means["token_count"] >= _MIN_BEST_TOKENS)
    return np.where(is_best, losses, best_losses)


def _decode_sites(state: _State) -> npt.NDArray[np.void]:
    stored_sites = np.frombuffer(state.sites, _STORED_SITE_DTYPE)
    sites = np.zeros(len(stored_sites), _SITE_DTYPE)
    sites[_STORED_SITE_FIELDS] = stored_sites
    if state.trimmed_means:
        sites["trimmed"] = np.frombuffer(state.trimmed_means, _TRIMMED_DTYPE).reshape(len(sites), -1)
        sites["outlier_baseline"] = np.frombuffer(state.outlier_baselines, "<f8")
    return sites


def _sum_without_each_group(
    values: _Floats, records: StepRecords, site_indexes: npt.NDArray[np.intp], site_count: int
) -> _Floats:
    """Return [site_count, _DEVICES_PER_SITE] sums, each without the device keys of one remainder."""
    indexes = site_indexes * _DEVICES_PER_SITE + (records["device_key"] % _DEVICES_PER_SITE).astype(np.intp)
    sums = np.bincount(indexes, values, site_count * _DEVICES_PER_SITE).reshape(site_count, -1)
    sums[POOL_INDEX] = sums.cumsum(0)[-1]
    return np.asarray(sums.cumsum(1)[:, -1:] - sums, np.float64)


def _compute_decays(means: npt.NDArray[np.void], token_counts: _Floats) -> _Floats:
    window_tokens = np.clip(means["token_count"] / 8, _MIN_WINDOW_TOKENS, _MAX_WINDOW_TOKENS)
    return np.asarray(window_tokens / (window_tokens + token_counts))


def _add_tokens(
    means: npt.NDArray[np.void],
    token_counts: _Floats,
    loss_sums: _Floats,
    correct_counts: _Floats | float,
    version: int,
    unix_time: float,
) -> None:
    means["token_count"] += token_counts
    decays = _compute_decays(means, token_counts)
    for name, values in (("weight", token_counts), ("loss_sum", loss_sums), ("correct_sum", correct_counts)):
        means[name] = means[name] * decays + values
    has_tokens = token_counts > 0
    means["version"][has_tokens], means["unix_time"][has_tokens] = version, unix_time
