/** Sign-in and polling. The token is sent only in the Authorization header, never in a URL or a cookie. */

import { createElement, createPlaceholder } from "./elements.js";
import { buildDevice, createBadge, PANEL_BUILDERS } from "./panels.js";

const TOKEN_KEY = "splittune-token";
const SIGN_OUT_CAUSE_KEY = "splittune-sign-out-cause"; // Outlasts the reload that clears the page.
const POLL_INTERVAL_MILLISECONDS = 2000;
const OUTDATED_TIMEOUT_MILLISECONDS = 2500; // A server waits 1.5 s at most for the others.
const REQUEST_TIMEOUT_MILLISECONDS = 15000;

const getElement = (id) => document.getElementById(id);
const formatTime = () => new Date().toLocaleTimeString();
let serverUrls = []; // From the last status.
let lastStatus = null;
let lookup = null; // The latest look-up: {deviceId, isPending}.

class UnauthorizedError extends Error {}

async function fetchDocument(path, token = sessionStorage.getItem(TOKEN_KEY)) {
  const response = await fetch(`v1/operator/${path}`, {
    headers: { Authorization: `Bearer ${token}` },
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS),
  });
  const body = await response.json().catch((error) => (error instanceof SyntaxError ? null : Promise.reject(error)));
  if (response.ok && body !== null) return body;
  const otherSender = `HTTP status ${response.status} from a proxy or another program`;
  const message = body?.message ?? (body?.cause ? `the pool is ${body.cause}` : otherSender);
  throw response.status === 401 ? new UnauthorizedError(message) : new Error(message);
}

function renderPanel(element, children) {
  const replacement = element.cloneNode();
  replacement.append(...children);
  // An unchanged panel keeps its nodes, and thus its text selection and tooltip.
  if (!replacement.isEqualNode(element)) element.replaceChildren(...replacement.childNodes);
}

function renderPanels(ids) {
  for (const id of ids) renderPanel(getElement(id), PANEL_BUILDERS[id](lastStatus, getElement(id).clientWidth));
}

function renderStatus(status) {
  getElement("dashboard").hidden = false;
  getElement("dashboard").classList.remove("outdated");
  getElement("error").replaceChildren();
  getElement("outliers-section").hidden = !status.health.outlying_device_count;
  lastStatus = status;
  renderPanels(Object.keys(PANEL_BUILDERS));
  serverUrls = status.servers.filter(({ figures }) => figures).map(({ url }) => url);
  getElement("updated").textContent = `Updated ${formatTime()}`;
}

function showOutdated(cause) {
  const urls = [...new Set(serverUrls)].filter((url) => url.startsWith("https://") && url !== location.origin);
  const links = urls.flatMap((url) => [" ", Object.assign(createElement("a", "", url), { href: url })]);
  const message = `Out of date. No status from this server (${cause}); retrying.`;
  renderPanel(getElement("error"), [message, links.length ? " The other servers show this page too:" : "", ...links]);
  getElement("job").querySelector(".badge")?.replaceWith(createBadge("unknown"));
  getElement("dashboard").classList.add("outdated");
}

async function pollStatus() {
  getElement("sign-in").hidden = true;
  getElement("sign-out").hidden = false;
  const timer = setTimeout(showOutdated, OUTDATED_TIMEOUT_MILLISECONDS, "no answer yet");
  try {
    if (!document.hidden) {
      refreshDevice();
      renderStatus(await fetchDocument("status"));
    }
  } catch (error) {
    if (error instanceof UnauthorizedError) {
      sessionStorage.setItem(SIGN_OUT_CAUSE_KEY, `Signed out: ${error.message}`);
      return signOut();
    }
    showOutdated(error.message);
  } finally {
    clearTimeout(timer);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MILLISECONDS);
}

async function readToken(file) {
  // A parse error's message would quote the file, which may be a private key.
  const credential = await new Response(file).json().catch(() => null);
  if (credential?.format_version !== 1 || typeof credential.token !== "string") {
    throw new Error(`${file.name} is not a credential file with format_version=1`);
  }
  // The browser's own error for an invalid header would quote the token.
  if (!/^[!-~]+$/.test(credential.token)) {
    throw new Error(`the token in ${file.name} has a space, a line break or another invalid character; copy the file again`);
  }
  return credential.token;
}

async function signIn({ target: input }) {
  input.disabled = true;
  try {
    const token = await readToken(input.files[0]);
    await fetchDocument("status", token);
    sessionStorage.setItem(TOKEN_KEY, token);
    pollStatus();
  } catch (error) {
    getElement("error").textContent = `Sign-in failed: ${error.message}`;
  }
  input.value = "";
  input.disabled = false;
}

function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
}

function lookUpDevice(event) {
  event.preventDefault();
  lookup = { deviceId: getElement("device-id").value.trim(), isPending: false };
  renderPanel(getElement("device"), [createPlaceholder("Looking up the device…")]);
  getElement("device-updated").textContent = "";
  refreshDevice();
}

async function refreshDevice() {
  const current = lookup;
  if (current === null || current.isPending) return;
  current.isPending = true;
  const query = new URLSearchParams({ device_id: current.deviceId });
  const children = await fetchDocument(`device?${query}`).then(buildDevice, (error) => [
    createElement("p", "banner critical", `Look-up failed: ${error.message}`),
  ]);
  current.isPending = false;
  if (current !== lookup) return;
  renderPanel(getElement("device"), children);
  getElement("device-updated").textContent = `Updated ${formatTime()}`;
}

getElement("credential").addEventListener("change", signIn);
getElement("sign-out").addEventListener("click", signOut);
getElement("site-filter").addEventListener("input", () => renderPanels(["quality", "sites"]));
getElement("lookup").addEventListener("submit", lookUpDevice);
getElement("error").textContent = sessionStorage.getItem(SIGN_OUT_CAUSE_KEY);
sessionStorage.removeItem(SIGN_OUT_CAUSE_KEY);
if (sessionStorage.getItem(TOKEN_KEY)) pollStatus();
else getElement("sign-in").hidden = false;
