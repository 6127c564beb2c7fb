/** Sign-in and polling. The token is sent only in the Authorization header, never in a URL or a cookie. */

import { createElement } from "./elements.js";
import { buildDevice, PANEL_BUILDERS } from "./panels.js";

const TOKEN_KEY = "splittune-token";
const POLL_INTERVAL_MILLISECONDS = 2000;
const REQUEST_TIMEOUT_MILLISECONDS = 15000;

const getElement = (id) => document.getElementById(id);
let latestLookupNumber = 0;

class UnauthorizedError extends Error {}

async function fetchDocument(path, token = sessionStorage.getItem(TOKEN_KEY)) {
  const response = await fetch(`v1/operator/${path}`, {
    headers: { Authorization: `Bearer ${token}` },
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS),
  });
  const body = await response.json();
  if (response.status === 401) throw new UnauthorizedError(body.message);
  if (!response.ok) throw new Error(body.message ?? `the pool is ${body.cause}`);
  return body;
}

function renderStatus(status) {
  getElement("dashboard").hidden = false;
  for (const [id, buildChildren] of Object.entries(PANEL_BUILDERS)) {
    const element = getElement(id);
    const replacement = element.cloneNode();
    replacement.append(...buildChildren(status, element.clientWidth));
    // An unchanged panel keeps its nodes, and thus its text selection and tooltip.
    if (!replacement.isEqualNode(element)) element.replaceChildren(...replacement.childNodes);
  }
  getElement("updated").textContent = `Updated ${new Date().toLocaleTimeString()}`;
}

function showError(message) {
  getElement("error").textContent = message;
  getElement("dashboard").classList.toggle("outdated", message !== "");
}

async function pollStatus() {
  getElement("sign-in").hidden = true;
  getElement("sign-out").hidden = false;
  try {
    if (!document.hidden) {
      renderStatus(await fetchDocument("status"));
      showError("");
    }
  } catch (error) {
    if (error instanceof UnauthorizedError) return signOut();
    showError(`No status from this server (${error.message}); retrying. Every server of the pool serves this page.`);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MILLISECONDS);
}

async function readToken(file) {
  // A parse error's message would quote the file, which may be a private key.
  const credential = await new Response(file).json().catch(() => null);
  if (credential?.format_version !== 1 || typeof credential.token !== "string") {
    throw new Error(`${file.name} is not a credential file with format_version=1`);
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
    showError(`Sign-in failed: ${error.message}`);
  }
  input.value = "";
  input.disabled = false;
}

function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
}

async function lookUpDevice(event) {
  event.preventDefault();
  const lookupNumber = ++latestLookupNumber;
  const query = new URLSearchParams({ device_id: getElement("device-id").value.trim() });
  const children = await fetchDocument(`device?${query}`).then(buildDevice, (error) => [
    createElement("p", "banner critical", `Look-up failed: ${error.message}`),
  ]);
  if (lookupNumber === latestLookupNumber) getElement("device").replaceChildren(...children);
}

getElement("credential").addEventListener("change", signIn);
getElement("sign-out").addEventListener("click", signOut);
getElement("lookup").addEventListener("submit", lookUpDevice);
if (sessionStorage.getItem(TOKEN_KEY)) pollStatus();
else getElement("sign-in").hidden = false;
