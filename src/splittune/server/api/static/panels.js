/** Builds the content of each panel from a `PoolStatus` or a `DeviceStatus`. */

import { createBoundedHistogram, createLineChart, createLogHistogram } from "./charts.js";
import {
  createBar,
  createBarList,
  createElement,
  createFigureList,
  createPlaceholder,
  createTable,
  formatAge,
  formatCompact,
  formatNumber,
  formatPercent,
  formatSeconds,
} from "./elements.js";

const STATE_CLASSES = {
  training: "healthy",
  serving: "healthy",
  finished: "primary",
  unavailable: "critical",
  unreachable: "critical",
  stopped: "critical",
  unknown: "critical",
  revoked: "critical",
  outlying: "critical",
};
const OLD_VERSION_COUNT = 100;
const IDLE_SECONDS = 120;
const MAX_SITE_ROW_COUNT = 100; // A browser takes seconds to lay out thousands of rows.
const UNKNOWN_TEXT = "Unknown until a reachable server has the latest version";
const ZERO_REFUSAL_COUNTS = { overloaded: 0, rate_limited: 0, stale: 0, unavailable: 0, paused: 0, finished: 0 };

/** Maps an element id to a function of the status and the element's width that returns its children. */
export const PANEL_BUILDERS = {
  job: buildJob,
  warnings: (status) => status.warnings.map(({ message }) => createElement("p", "banner warning", message)),
  summary: buildSummary,
  loss: requireTotals(buildLoss),
  scalars: requireTotals(buildScalars),
  latency: buildLatency,
  staleness: buildStaleness,
  requests: buildRequests,
  servers: buildServers,
  phases: buildPhases,
  outliers: buildOutliers,
  quality: requireTotals(buildQuality),
  sites: requireTotals(buildSites),
  checkpoints: requireTotals(buildCheckpoints),
  settings: requireTotals(buildSettings),
  reverts: requireTotals(buildReverts),
};

function requireTotals(buildPanel) {
  return (status, width) => (status.token_count === null ? [createPlaceholder(UNKNOWN_TEXT)] : buildPanel(status, width));
}

export function buildDevice(device) {
  const figures = createFigureList({
    Device: device.device_id,
    "Acked steps": formatNumber(device.acked_step_count),
    "Recent loss": formatNumber(device.recent_loss, 3),
    ...(device.is_revoked && { Credential: createBadge("revoked") }),
  });
  if (device.acked_step_count === 0) return [figures, createPlaceholder("No acked steps have this device id")];
  if (device.recent_acks.length === 0) return [figures, createPlaceholder("Only the operator credential shows acks")];
  const table = createTable(device.recent_acks.toReversed(), {
    Sequence: (ack) => formatNumber(ack.sequence),
    "Step number": (ack) => formatNumber(ack.step_number),
    Seed: (ack) => ack.seed,
    Scalar: (ack) => ack.scalar.toPrecision(6),
    "Scored version": (ack) => formatNumber(ack.scored_version),
    Staleness: (ack) => ack.staleness,
  });
  return [figures, table];
}

function buildJob({ job_id, pool_state: state, warnings, health, servers, step_count: stepCount }) {
  const uptimeSeconds = Math.max(0, ...servers.map(({ figures }) => figures?.uptime_seconds ?? 0));
  const isIdle = state === "training" && (health.loss_age_seconds ?? uptimeSeconds) >= IDLE_SECONDS;
  const lastStep = stepCount ? `last step ${formatAge(health.loss_age_seconds)}` : "no step yet";
  const badge = createBadge(isIdle ? `idle, ${lastStep}` : state);
  if (state !== "unavailable" && warnings.length) {
    badge.className = "badge warning";
    badge.append(`, ${warnings.length} ${warnings.length === 1 ? "warning" : "warnings"}`);
  }
  return [createElement("code", "", job_id), badge];
}

function buildSummary(status) {
  const createTile = (label, value, caption, ...extras) => {
    const heading = [createElement("small", "", label), createElement("strong", "", value)];
    return createElement("section", "", ...heading, ...extras, createElement("p", "caption", caption));
  };
  const spentCount = status.token_count - status.generated_token_count;
  const progress = spentCount / status.token_budget;
  const pin = status.checkpoints.find(({ is_pinned }) => is_pinned);
  const pinned = pin ? `, pinned ${formatNumber(pin.version)}` : "";
  const tokens = `${formatCompact(spentCount)} of ${formatCompact(status.token_budget)} tokens`;
  const rates = `${formatNumber(status.tokens_per_second)} tokens/s, ${formatCompact(status.rounds_per_second)} rounds/s`;
  const copies = `${formatNumber(status.copy_count)} ${status.copy_count === 1 ? "copy" : "copies"} of the last round`;
  const firstPass = status.health.first_pass;
  const unseen = firstPass ? `${formatCompact(firstPass.token_count)} tokens, ${formatAge(firstPass.age_seconds)}` : "";
  return [
    status.token_budget === Number.MAX_SAFE_INTEGER || status.token_budget === null
      ? createTile("Tokens", formatCompact(status.token_count), status.token_budget ? "no budget" : UNKNOWN_TEXT)
      : createTile("Token budget", formatPercent(100 * progress), tokens, createBar(progress)),
    createTile("First-pass accuracy", formatPercent(firstPass?.accuracy), unseen),
    createTile("Steps/s", formatNumber(status.recent.steps_per_second, 1), rates),
    createTile("Committed steps", formatNumber(status.step_count), `version ${formatNumber(status.version)}${pinned}`),
    createTile("Devices", formatNumber(status.device_count), `${formatNumber(status.revoked_device_count)} revoked`),
    createTile("Servers serving", `${status.serving_server_count} of ${status.servers.length}`, copies),
  ];
}

function buildLoss({ health }, width) {
  const getPoints = (curve) => curve.map((point) => [point.step_number, point.loss]);
  const createFigure = (className, text, seconds, versions) =>
    createElement("span", className, text, " ", createElement("small", "", createAge(seconds, versions)));
  const { first_pass: firstPass, loss_age_seconds: ageSeconds, heldout_accuracy: accuracy } = health;
  const heldout = formatNumber(health.heldout_loss, 3) + (accuracy == null ? "" : `, ${formatPercent(accuracy)}`);
  return [
    createFigureList({
      Training: createFigure("primary", formatNumber(health.loss, 3), ageSeconds),
      "First pass": createFigure("", formatNumber(firstPass?.loss, 3), firstPass?.age_seconds, firstPass?.age_versions),
      "Held-out": createFigure("warning", heldout, health.heldout_age_seconds, health.heldout_age_versions),
      "Learning rate": createFigure("", health.learning_rate?.toExponential(2) ?? "–", ageSeconds),
    }),
    createLineChart(width, [
      { className: "primary", points: getPoints(health.loss_curve) },
      { className: "warning", points: getPoints(health.heldout_curve) },
    ]),
  ];
}

function buildScalars({ health, warnings }, width) {
  const className = warnings.some(({ kind }) => kind === "noisy_scalars") ? "critical" : "primary";
  const points = health.loss_curve.map((point) => [point.step_number, point.scalar_rms]);
  return [
    createFigureList({
      RMS: createElement("span", className, formatNumber(health.scalar_rms, 3)),
      "Agreement with the gradient (1 is exact)": formatNumber(health.scalar_agreement, 3),
    }),
    createLineChart(width, [{ className, points }]),
  ];
}

function buildLatency({ recent }, width) {
  return [
    createQuantileList(recent.ack_seconds, formatSeconds),
    createLogHistogram(width, recent.ack_seconds, formatSeconds),
  ];
}

function buildStaleness({ recent, max_staleness_versions: bound }, width) {
  const steps = formatStatistic(recent.staleness_steps, "p99");
  const duration = formatStatistic(recent.staleness_seconds, "p99", formatSeconds);
  return [
    createQuantileList(recent.staleness_versions, formatNumber, { bound }),
    createBoundedHistogram(width, recent.staleness_versions, bound),
    createElement("p", "caption", `p99 in steps: ${steps}; p99 in time: ${duration}`),
  ];
}

function buildRequests({ counters }) {
  const formatSum = (counts) => formatNumber(Object.values(counts).reduce((sum, count) => sum + count, 0));
  const rejections = Object.entries(counters.rejection_counts).map(([cause, count]) => `${cause} ${formatNumber(count)}`);
  return [
    createFigureList({
      Refusals: formatSum(counters.refusal_counts),
      "Duplicates absorbed": formatNumber(counters.duplicate_count),
    }),
    createBarList({ ...ZERO_REFUSAL_COUNTS, ...counters.refusal_counts }, formatNumber),
    createElement("p", "caption", `Rejections: ${rejections.join(", ") || "none"}`),
  ];
}

function buildServers({ servers }) {
  const table = createTable(servers, {
    Server: ({ member_id, is_coordinator }) =>
      createElement("span", "", member_id, createElement("small", "", is_coordinator ? " coordinator" : "")),
    Zone: ({ zone }) => zone || "–",
    Release: ({ release }) => release || "–",
    State: ({ state }) => createBadge(state),
    Version: ({ figures }) => formatNumber(figures?.version),
    Copies: ({ figures }) => formatNumber(figures?.copy_count),
    "Steps/s": ({ figures }) => formatNumber(figures?.steps_per_second, 1),
    Queue: ({ figures }) => formatNumber(figures?.queued_step_count),
    Connections: ({ figures }) => formatNumber(figures?.connection_count),
    "Memory (MB)": ({ figures }) => formatNumber(figures && figures.resident_bytes / 1e6),
  });
  return [table];
}

function buildPhases({ phase_seconds: phases }) {
  return [Object.keys(phases).length ? createBarList(phases, formatSeconds) : createPlaceholder("No recent rounds")];
}

function buildOutliers({ health }) {
  const table = createTable(health.outlying_devices, {
    Device: ({ device_id }) => device_id,
    Site: ({ site }) => site || "(no site)",
    "Outlying steps": ({ step_count }) => formatNumber(step_count),
    "Their loss": ({ loss }) => formatNumber(loss, 3),
    "Last one": ({ age_seconds }) => formatAge(age_seconds),
  });
  const omittedCount = health.outlying_device_count - health.outlying_devices.length;
  return [table, createElement("p", "caption", omittedCount ? `and ${formatNumber(omittedCount)} more` : "")];
}

/** Shows the sites that match the filter. Of too many, it prefers outlying ones, limited ones, and then the busiest. */
function createSiteTable(sites, columns) {
  const filterText = document.getElementById("site-filter").value.trim().normalize().toLowerCase();
  const matches = sites.filter(({ site }) => site.toLowerCase().includes(filterText));
  const getPriority = (site) => 4 * (site.site.toLowerCase() === filterText) + 2 * site.is_outlying + (site.limit_steps_per_second != null);
  const ranked = matches.toSorted((a, b) => getPriority(b) - getPriority(a) || b.acked_step_count - a.acked_step_count);
  const shown = new Set(ranked.slice(0, MAX_SITE_ROW_COUNT));
  const table = createTable(matches.filter((site) => shown.has(site)), columns);
  if (shown.size === sites.length) return [table];
  return [table, createElement("p", "caption", `${formatNumber(shown.size)} of ${formatNumber(sites.length)} sites; the filter finds the others`)];
}

function buildQuality({ sites }) {
  if (sites.length === 0) return [createPlaceholder("No steps yet")];
  return createSiteTable(sites, {
    Site: ({ site, is_outlying }) =>
      createElement("span", "", site || "(no site)", ...(is_outlying ? [" ", createBadge("outlying")] : [])),
    "First-pass accuracy": ({ first_pass }) => formatPercent(first_pass?.accuracy),
    "Initial loss": (site) => formatNumber(site.initial_loss, 3),
    "First-pass loss": ({ first_pass }) => formatNumber(first_pass?.loss, 3),
    "Change since start": formatLossChange,
    "Lowest so far": ({ first_pass }) => formatNumber(first_pass?.best_loss, 3),
    "Last first pass": ({ first_pass }) => createAge(first_pass?.age_seconds, first_pass?.age_versions) || "–",
    "Training loss": (site) => formatNumber(site.recent_loss, 3),
    "Last step": (site) => formatAge(site.loss_age_seconds),
    Tokens: (site) => formatNumber(site.acked_token_count),
  });
}

function formatLossChange({ initial_loss: initialLoss, first_pass: firstPass }) {
  if (initialLoss == null || firstPass == null) return "–";
  const percent = 100 * (firstPass.loss / initialLoss - 1);
  return createElement("span", percent < 0 ? "healthy" : "warning", (percent < 0 ? "" : "+") + formatPercent(percent));
}

function buildSites({ sites }) {
  if (sites.length === 0) return [createPlaceholder("No requests yet")];
  return createSiteTable(sites, {
    Site: ({ site }) => site || "(no site)",
    "Limit (steps/s)": ({ limit_steps_per_second: limit }) => (limit === 0 ? createBadge("paused") : (limit ?? "–")),
    "Steps/s": ({ recent }) => formatNumber(recent.steps_per_second, 1),
    Acked: (site) => formatNumber(site.acked_step_count),
    Refused: (site) => formatNumber(site.refusal_count),
    "Ack p50": ({ recent }) => formatStatistic(recent.ack_seconds, "p50", formatSeconds),
    "Ack p99": ({ recent }) => formatStatistic(recent.ack_seconds, "p99", formatSeconds),
    "Staleness p99": ({ recent }) => formatStatistic(recent.staleness_versions, "p99"),
    "Staleness max": ({ recent }) => formatStatistic(recent.staleness_versions, "max"),
  });
}

function buildCheckpoints({ checkpoints, step_count: stepCount }) {
  if (checkpoints.length === 0) return [createPlaceholder("No checkpoint yet")];
  const formatTime = (unixTime) => new Date(1000 * unixTime).toISOString().slice(0, 16).replace("T", " ");
  const table = createTable(checkpoints.toReversed(), {
    Version: ({ version, name }) => createElement("span", "", formatNumber(version), createElement("small", "", name && ` ${name}`)),
    "Kept as": ({ generation, name, is_pinned }) =>
      [generation != null && "generation", name && "named", is_pinned && "pin"].filter(Boolean).join(", "),
    "Saved (UTC)": ({ unix_time }) => (unix_time == null ? "–" : formatTime(unix_time)),
    Steps: ({ step_count }) => formatNumber(step_count),
    "Steps since": ({ step_count }) => formatNumber(step_count == null ? null : stepCount - step_count),
    Copies: ({ holder_ids }) => (holder_ids.length ? formatNumber(holder_ids.length) : createBadge("unavailable")),
  });
  return [table];
}

function buildSettings({ changed_settings: changes }) {
  if (changes.length === 0) return [createPlaceholder("Every setting has its value from job.toml")];
  const table = createTable(changes, {
    Setting: ({ name }) => name,
    Value: ({ value }) => value.toLocaleString("en-US", { maximumSignificantDigits: 17 }),
    "Since version": ({ version }) => formatNumber(version),
  });
  return [table];
}

function buildReverts({ reverts, step_count: stepCount }) {
  if (reverts.length === 0) return [createPlaceholder("No reverts")];
  const table = createTable(reverts.toReversed(), {
    "New version": ({ version }) => formatNumber(version),
    "Restored version": ({ checkpoint_version }) => formatNumber(checkpoint_version),
    "Saved before it": ({ undo_version }) => formatNumber(undo_version),
    Steps: ({ step_count }) => formatNumber(step_count),
    "Steps since": ({ step_count }) => formatNumber(stepCount - step_count),
  });
  return [table];
}

/** Returns an empty string if the age is unknown. */
function createAge(seconds, versions) {
  const parts = seconds == null ? [] : [formatAge(seconds)];
  const isOld = versions >= OLD_VERSION_COUNT;
  if (isOld) parts.push(`${formatNumber(versions)} versions old`);
  return parts.length ? createElement("span", isOld ? "warning" : "", parts.join(", ")) : "";
}

export function createBadge(state) {
  return createElement("span", `badge ${STATE_CLASSES[state] ?? "warning"}`, state);
}

function createQuantileList(distribution, formatValue, otherFigures = {}) {
  const entries = ["p50", "p90", "p99", "max"].map((name) => [name, formatStatistic(distribution, name, formatValue)]);
  return createFigureList({ ...Object.fromEntries(entries), ...otherFigures });
}

function formatStatistic(distribution, name, formatValue = formatNumber) {
  return distribution.count ? formatValue(distribution[name]) : "–";
}
