const WORKER_INTERVAL_MS = 1000;
const ACCOUNT_INTERVAL_MS = 15000;
const READ_TIMEOUT_MS = 10000;
const ACTION_TIMEOUT_MS = 60000; // of a request that waits for the lab or the disk
const MAX_STATE_AGE_S = 30; // as in `volunteer status`

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count.toLocaleString("en-US");
let worker = null;
let accountDate = null; // of the account's figures
let serverDate = null; // of the latest reply. Through a tunnel, the browser has another clock.

function setTexts(texts) {
  for (const [id, text] of Object.entries(texts)) {
    if (getElement(id).textContent !== text) getElement(id).textContent = text; // An assignment ends a selection.
  }
}

function formatBytes(count) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, count)) / 3));
  return `${(count / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

async function callServer(path, body) {
  const headers = { Authorization: `Bearer ${location.hash.slice(1)}` };
  const signal = AbortSignal.timeout(body ? ACTION_TIMEOUT_MS : READ_TIMEOUT_MS);
  const response = await fetch(path, { headers, signal, ...(body && { method: "POST", body: JSON.stringify(body) }) }).catch(() => {
    throw new Error(signal.aborted ? "`swarmpipe volunteer open` does not answer" : "This page is closed; run `swarmpipe volunteer open` again");
  });
  serverDate = new Date(response.headers.get("Date") ?? Date.now());
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// An input's default is the saved value that it last showed.
const isEdited = (input) => (input.type === "checkbox" ? input.checked !== input.defaultChecked : input.value !== input.defaultValue);
const readInput = (input) => (input.type === "checkbox" ? input.checked : input.value);

function fillForm(form, values) {
  for (const input of form.querySelectorAll("input")) {
    if (isEdited(input)) continue;
    const value = values[input.name];
    if (input.type === "checkbox") input.checked = input.defaultChecked = Boolean(value);
    else if (input.value !== String(value ?? "")) input.value = input.defaultValue = value ?? "";
  }
  form.querySelector("button").disabled = false;
}

function showWorker(status) {
  fillForm(getElement("caps"), status.options);
  worker = status;
  const cap = status.options.monthly_traffic_gb;
  const details = [
    status.release && `release ${status.release}`,
    status.node_id && `node ${status.node_id}, stage ${status.stage_index}`,
    status.step >= 0 && `step ${formatCount(status.step)}`,
    `${formatCount(status.hop_count)} hops since it started`,
    `${status.open_audit_count} audits open`,
  ];
  const ageS = status.updated_unix_time === null ? 0 : serverDate / 1000 - status.updated_unix_time;
  const isSilent = status.is_running && ageS > MAX_STATE_AGE_S;
  const advice = isSilent ? `The worker has not recorded its state for ${formatCount(Math.round(ageS))} s; it may hang, or its disk may be full.` : status.start_advice;
  setTexts({
    state: isSilent ? "unknown" : status.state.replace("_", " "),
    activity: status.is_running && !isSilent ? (status.activity === status.state ? "" : status.activity) : `Last state: ${status.activity}. ${advice}`,
    details: details.filter(Boolean).join(" · "),
    "update-notice": status.update_notice && `Updates: ${status.update_notice}`,
    pause: status.is_paused ? "Resume" : "Pause",
    traffic: formatBytes(status.month_traffic_bytes),
    "traffic-note": cap ? `of ${formatBytes(cap * 1e9)}, on this machine` : "on this machine, without a cap",
  });
  getElement("pause").disabled = false;
}

async function loadWorker() {
  try {
    showWorker(await callServer("worker"));
  } catch (error) {
    setTexts({ state: "unknown", activity: worker ? `Last state: ${worker.activity}.` : "" });
    for (const button of document.querySelectorAll("#pause, #caps button")) button.disabled = true;
    markAccountStale();
    throw error;
  }
}

function markAccountStale() {
  if (!accountDate) return;
  document.body.classList.add("stale");
  setTexts({ "account-age": `The credit below is that of ${accountDate.toLocaleString()}.`, "machine-count": "" });
  for (const { cells } of getElement("machines").rows) {
    if (cells[1].textContent !== "unknown") cells[1].textContent = "unknown";
    cells[cells.length - 1].replaceChildren();
  }
}

function createMachineRow({ node_id: nodeId, state, release, credit, is_counted: isCounted }) {
  const row = document.createElement("tr");
  const counts = [credit.final, credit.pending, credit.held, credit.void].map(formatCount);
  const name = nodeId === worker?.node_id ? `${nodeId} (this one)` : nodeId;
  const checks = state === "offline" && credit.open_audit_count ? `, with ${credit.open_audit_count} open checks` : "";
  for (const text of [name, state + checks, release, ...counts, ""]) row.insertCell().textContent = text;
  if (state === "offline" && isCounted && !checks) {
    const button = Object.assign(document.createElement("button"), { textContent: "Remove" });
    button.addEventListener("click", () => {
      if (!confirm(`Node ${nodeId} can never work again. Its credit stays. Remove it?`)) return;
      reportAction("machines-result", () => loadAccount({ removed_node_id: nodeId }), () => `Node ${nodeId} is removed.`);
    });
    row.lastChild.append(button);
  }
  return row;
}

async function loadAccount(action = {}) {
  const summary = await callServer("account", action);
  fillForm(getElement("listing"), summary);
  const { final, pending, held, compensation } = summary.credit;
  accountDate = new Date();
  document.body.classList.remove("stale");
  setTexts({
    "account-age": "",
    "account-name": summary.account,
    final: formatCount(final),
    "final-note": compensation ? `and ${formatCount(compensation)} in compensation` : "of all your machines",
    pending: formatCount(pending),
    held: held ? `${formatCount(held)} held by open checks` : "none is held",
    paid: summary.paid_amount || "nothing yet",
    "paid-note": summary.paid_amount ? `for ${formatCount(summary.paid_credit)} credits` : "",
    "machine-count": `${summary.active_count}${summary.max_node_count ? ` of ${formatCount(summary.max_node_count)}` : ""} active`,
  });
  getElement("machines").replaceChildren(...summary.machines.map(createMachineRow));
  return summary;
}

// describeResult returns the text for the result of runAction.
async function reportAction(resultId, runAction, describeResult = () => "") {
  const [className, text] = await runAction().then((result) => ["muted", describeResult(result)], (error) => ["error", error.message]);
  getElement(resultId).className = className;
  setTexts({ [resultId]: text });
}

async function pollForever(errorId, intervalMs, load) {
  await reportAction(errorId, load);
  setTimeout(pollForever, intervalMs, errorId, intervalMs, load);
}

function handleForm(id, describeResult, saveValues) {
  getElement(id).addEventListener("submit", (event) => {
    event.preventDefault();
    // Only the edited inputs are sent, since another tab or a command may have changed the others.
    const inputs = [...event.target.querySelectorAll("input")].filter(isEdited);
    const values = Object.fromEntries(inputs.map((input) => [input.name, readInput(input)]));
    reportAction(`${id}-result`, async () => {
      const result = await saveValues(values);
      for (const input of inputs) input[input.type === "checkbox" ? "defaultChecked" : "defaultValue"] = values[input.name];
      return result;
    }, describeResult);
  });
}

getElement("pause").addEventListener("click", () =>
  reportAction("worker-error", async () => showWorker(await callServer("pause", { is_paused: !worker.is_paused }))));
handleForm("caps", () => "Saved. A running worker saves its work, and restarts with the new caps.", async (values) =>
  showWorker(await callServer("caps", values)));
handleForm("listing", ({ public_name: name }) => (name ? `Saved. You are listed as ${name}.` : "Saved. You are not listed."), loadAccount);
await pollForever("worker-error", WORKER_INTERVAL_MS, loadWorker);
pollForever("account-error", ACCOUNT_INTERVAL_MS, () => loadAccount().catch((error) => {
  markAccountStale();
  throw error;
}));
