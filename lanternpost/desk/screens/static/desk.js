// The desk works without this file. It keeps a page live by fetching it again,
// sends without leaving the page, keeps a draft until it has been saved, and tells of new tips.
"use strict";
const $ = (selector) => document.querySelector(selector);
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

function tell(notice, text) {
  notice.hidden = !text;
  if (notice.textContent !== text) notice.textContent = text;
}

// A tab's drafts are one editor's. They go before another is shown anything in it.
const editor = document.body.dataset.editor;
if (editor && sessionStorage.getItem("editor") !== editor) {
  sessionStorage.clear();
  sessionStorage.setItem("editor", editor);
}

// A draft outlasts the desk's own links and forms, but not its tab, or signing out. So the browser asks first.
// A send outlasts Back too, since the next page takes it over.
const boxes = []; // each says whether it has a draft
let mayLeave = false;
let isGoingBack = false;
let isDeparting = false;
const isSending = () => sending.size > 0 || Boolean(outbox?.length);
window.addEventListener("beforeunload", (event) => {
  const hasDraft = boxes.some((hasDraft) => hasDraft()) || [...document.querySelectorAll("form:not([data-draft]) textarea")].some((box) => box.value !== box.defaultValue);
  if (unfiled || hasStranded || !mayLeave && (hasDraft || isSending() && !isGoingBack)) event.preventDefault();
  mayLeave = isGoingBack = false;
  isDeparting = true;
});
// A page is not told whether it is being closed or going back. So a send gives it a second entry in the tab's history, and Back passes through the first.
function watchForBack() {
  if (history.state === "second") return;
  history.replaceState("first", "");
  history.pushState("second", "");
}
if (history.state === "first") history.replaceState(null, "");
window.addEventListener("popstate", ({ state }) => {
  if (state !== "first") return;
  isGoingBack = Boolean(document.referrer); // or it leads out of the desk
  history.back();
});
// The next page has taken over what this one was sending.
window.addEventListener("pageshow", (event) => {
  if (!event.persisted || !isHandedOver) return;
  mayLeave = true;
  location.reload();
});
let isHandedOver = false;
window.addEventListener("pagehide", () => (isHandedOver = isSending()));
document.addEventListener("click", (event) => (mayLeave = Boolean(event.target.closest("a")) && !(event.ctrlKey || event.metaKey || event.shiftKey)));

// The program's pages have a new address at each start, to which a browser gives no draft. So once it is gone, this page shows them all.
const isProgram = "program" in document.body.dataset;
let hasStranded = false;
function strandDrafts(isGone) {
  const keys = isGone && isProgram ? Object.keys(sessionStorage).filter((key) => key.startsWith("draft ")) : [];
  const drafts = keys.map((key) => JSON.parse(sessionStorage.getItem(key))).filter(({ text }) => text.trim());
  const paragraph = (textContent, className = "") => Object.assign(document.createElement("p"), { textContent, className, dir: "auto" });
  const fresh = $("#stranded-drafts").cloneNode();
  hasStranded = drafts.length > 0;
  fresh.hidden = !hasStranded;
  if (hasStranded) fresh.append(paragraph("If lanternpost-editor has stopped, its new pages will not have these drafts. Copy them before you leave this tab."));
  for (const { what = "A draft", text } of drafts) fresh.append(paragraph(`${what}:`), paragraph(text, "unsent"));
  patch($("#stranded-drafts"), fresh);
}

// ask resolves to the response's text, or rejects with words for the editor.
async function ask(address, options) {
  const unreached = () => {
    strandDrafts(true);
    throw new Error(isProgram ? "lanternpost-editor does not answer. What you typed is only in this tab." : "The desk cannot be reached. Nothing that you typed is lost.");
  };
  const response = await fetch(address, { ...options, headers: { Live: "1", As: editor }, signal: AbortSignal.timeout(30000) }).catch(unreached);
  const text = await response.text().catch(unreached);
  strandDrafts(response.status === 421); // the program has started again, under another name
  if (response.status === 412) { // another editor has signed in, in another tab
    mayLeave = true;
    location.reload();
  }
  if (!response.ok) throw new Error(text, { cause: response.status });
  return text;
}

// post lets a message's request outlast its page, if it is as short as a browser wants for that.
const longestKeptAlive = 30000;
const post = (action, body) => ask(action, { method: "POST", body: new URLSearchParams(body), keepalive: body.length < longestKeptAlive });
const outbox = editor ? new Outbox(post) : undefined; // in outbox.js

function localTimes(root) {
  for (const time of root.querySelectorAll("time")) {
    const date = new Date(time.dateTime), today = date.toDateString() === new Date().toDateString();
    time.textContent = date.toLocaleString([], { dateStyle: today ? undefined : "medium", timeStyle: "short" });
  }
}

// patch makes a node like a fresh one, and touches only what differs, so that a
// selection or the focus survives, and a screen reader hears only the news.
function patch(node, fresh) {
  if (node.open && "kept" in node.dataset) fresh.open = true;
  if (node.isEqualNode(fresh)) return;
  if (!node.cloneNode().isEqualNode(fresh.cloneNode())) return node.replaceWith(fresh);
  for (const child of [...node.children]) {
    if (child.id && !fresh.querySelector("#" + child.id)) child.remove();
  }
  const children = [...fresh.childNodes];
  children.forEach((child, i) => {
    const old = node.childNodes[i];
    if (old && old.id === child.id) patch(old, child);
    else node.insertBefore(child, old ?? null);
  });
  while (node.childNodes.length > children.length) node.lastChild.remove();
}

function tidy(root) {
  localTimes(root);
  for (const region of root.querySelectorAll("ol[data-live]")) region.replaceChildren(...region.children);
}

// rowsOf returns what a page's rows say, but for their ages.
const rowsOf = (page) => [...page.querySelectorAll("#rows :is(input, .name, .tags)")].map((part) => part.value ?? part.textContent).join();

let receipt = "";
/**
 * acknowledge marks what a page has brought as read, once the tab is in sight. It tries until the desk has answered, or there is a later receipt.
 * @param {Document} page
 */
async function acknowledge(page) {
  const address = page.getElementById("receipt")?.dataset.receipt;
  if (!address || address === receipt) return;
  receipt = address;
  const isFinal = (/** @type {Error} */ error) => error.cause === 404 || error.cause === 409;
  while (receipt === address) {
    if (!document.hidden && await ask(address, { keepalive: true }).then(() => true, isFinal)) return;
    await pause(document.hidden ? 250 : 2000);
  }
}

async function refresh() {
  const address = new URL(location), last = [...document.querySelectorAll(".message")].at(-1);
  if (last) address.searchParams.set("shown", last.dataset.position);
  const fresh = new DOMParser().parseFromString(await ask(address), "text/html");
  tidy(fresh);
  // Rows must not move while the editor is choosing among them.
  const choosing = $(".list :checked, #rows :focus-visible") || (matchMedia("(hover)").matches && $("#rows a:hover, #rows input:hover"));
  for (const region of document.querySelectorAll("[data-live]")) {
    const id = region.getAttribute("id"); // a form's .id is its field of that name, if it has one
    if (!(choosing && region.dataset.live === "still")) patch(region, fresh.getElementById(id));
  }
  acknowledge(fresh);
  // A form in which the editor has begun to choose keeps its version, but not its count of entries, since the new ones are shown.
  const frozen = $("#restricting:not([data-live]) [name=version]");
  if (frozen) frozen.value = frozen.value.replace(/_.*/, fresh.getElementById(frozen.id).value.match(/_.*/)[0]);
  if ($("#paused")) $("#paused").hidden = !choosing || rowsOf(document) === rowsOf(fresh);
}

async function stayLive(every) {
  for (;;) {
    await pause(every);
    if (document.hidden) { await pause(500); continue; } // a hidden tab must not mark anything as read
    try {
      await refresh();
      tell($("#offline"), "");
    } catch (error) {
      tell($("#offline"), "This page is not up to date. " + error.message);
      await pause(2000);
    }
  }
}

const sending = new Set(); // the forms that wait for an answer

// compose looks after one box: the reply's or the note's. A draft is kept under
// its form's action, so it can only come back in the box that it was typed in.
function compose(form) {
  const text = form.querySelector("textarea");
  const unsent = form.querySelector("[role=alert]");
  const id = form.elements.id;
  const key = "draft " + form.action;
  let unanswered = ""; // what was sent under the form's id, and may have been saved
  let typedOn = ""; // that, with what was added while it was on its way
  let onItsWay; // the request that waits for an answer, as outbox.js would take it over
  let followingID = crypto.randomUUID(); // of what waits behind that, in a duplicate of this tab too
  let goesOn = false; // to the next unread conversation, once all is saved
  const describe = () => `Your ${text.name === "note" ? "note on" : "reply to"} ${$("h1").textContent}`;
  function outgoing(words, messageID) {
    const body = new URLSearchParams(new FormData(form));
    body.set(text.name, words);
    body.set("id", messageID);
    return { action: form.action, body: String(body), what: describe(), page: location.pathname + location.search };
  }
  function rest() {
    const after = text.value.slice(leaving.length);
    return onItsWay && after.startsWith(given) ? after.slice(given.length) : after;
  }
  function keep() {
    const going = onItsWay && [onItsWay, ...(given.trim() ? [outgoing(given, followingID)] : [])];
    sessionStorage.setItem(key, JSON.stringify({ what: describe(), text: text.value, id: id.value, unanswered, typedOn, going, rest: going && rest() }));
  }
  boxes.push(() => Boolean(rest().trim()));
  function showSending(is) {
    const bar = Object.assign(document.createElement("progress"), { ariaHidden: "true" });
    form.querySelector(".sending").replaceChildren(...(is ? [text.name === "note" ? "Saving…" : "Sending…", bar] : []));
  }
  function beginMessage() {
    unanswered = "";
    typedOn = "";
    id.value = crypto.randomUUID();
  }
  const draft = JSON.parse(sessionStorage.getItem(key));
  if (draft?.text) {
    text.value = draft.text;
    id.value = draft.id;
    unanswered = draft.unanswered ?? "";
    typedOn = draft.typedOn ?? "";
  }
  // The editor may type on during a send. Text leaves the box only once it is saved.
  let leaving = ""; // the start of the box that is on its way, unless it has been edited since
  let given = ""; // what is to be sent next
  // A box that is typed over or emptied holds a new message, even in the same words.
  text.addEventListener("beforeinput", () => {
    if (text.selectionEnd - text.selectionStart === text.value.length) beginMessage();
  });
  text.addEventListener("input", () => {
    if (!text.value.startsWith(leaving)) leaving = "";
    if (leaving) typedOn = text.value;
    if (!unanswered || !text.value.trim()) beginMessage();
    keep();
  });
  async function sendGiven() {
    // The desk knows a repeat by its id and its text. So what was typed while it was on its way goes as another message.
    const sent = unanswered && given.startsWith(unanswered) ? unanswered : given;
    onItsWay = outgoing(sent, id.value);
    given = given.slice(sent.length);
    leaving = text.value.startsWith(sent) ? sent : "";
    unanswered = sent;
    typedOn = leaving ? text.value : sent;
    keep();
    const earlier = outbox.after(form.action);
    if (earlier) await earlier;
    await post(form.action, onItsWay.body);
    onItsWay = undefined;
    text.setRangeText("", 0, leaving.length, "preserve");
    beginMessage();
    id.value = followingID;
    followingID = crypto.randomUUID();
    keep();
    tell(unsent, "");
    $(".scroll").scrollTop = 0;
    if (new URLSearchParams(location.search).has("from")) history.replaceState(history.state, "", location.pathname); // the latest page has it
    refresh().catch(() => {}); // stayLive reports it
  }
  // After a failure, a box that still says the same is a repeat. Any other goes whole, as a new message.
  function repeatOrBegin() {
    const same = [unanswered, typedOn].find((earlier) => earlier.trim() === text.value.trim());
    if (same) text.value = same;
    else beginMessage();
  }
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    text.focus(); // only now: by the time of the answer, the editor may be typing in the other box
    if (unanswered && !sending.has(form)) repeatOrBegin();
    given = text.value.slice(leaving.length);
    goesOn = event.submitter?.name === "next";
    isDeparting = false;
    if (sending.has(form)) return keep();
    sending.add(form);
    showSending(true);
    watchForBack();
    try {
      do await sendGiven();
      while (given.trim());
    } catch (error) {
      if (error.cause === 400) unanswered = ""; // the text itself was refused
      onItsWay = undefined;
      goesOn = false;
      if (error.cause || !isDeparting) keep(); // a browser may break a request off as it leaves, which is no failure
      tell(unsent, error.message);
    }
    leaving = "";
    sending.delete(form);
    showSending(false);
    // An editor who has typed on, or has turned to something else here, stays.
    if (goesOn && !text.value.trim() && document.activeElement === text) $("#next").click();
  });
}

// Changes to labels and to the assignee go in turn, and the page stays. So none abandons another, or what is being typed.
let filing = Promise.resolve();
let unfiled = 0;
let assigned; // what the last of those that are in line has done
function file(event) {
  const form = event.target;
  if (!("filing" in form.dataset)) return;
  event.preventDefault();
  const body = new URLSearchParams(new FormData(form, event.submitter));
  const field = form.querySelector("#label, #assignee");
  const shown = body.get("was");
  if (unfiled++ === 0) {
    tell($("#unfiled"), "");
    assigned = undefined;
  }
  filing = filing.then(async () => {
    if (field?.id === "assignee" && body.get("was") === assigned?.was) body.set("was", assigned.now); // it was pressed before the last was answered
    try {
      await ask(form.getAttribute("action"), { method: "POST", body });
      if (field?.id === "assignee") assigned = { was: shown, now: body.get("argument") };
      if (field?.id === "assignee") form.elements.was.value = body.get("argument"); // or the editor's next choice would clash with this one
      if (field?.id === "label" && field.value === body.get("argument")) keepLabel((field.value = ""));
    } catch (error) {
      tell($("#unfiled"), error.message);
    }
    if (field?.id === "assignee" && field.value === body.get("argument")) form.dataset.live = ""; // it follows the desk again
    await refresh().catch(() => {}); // stayLive reports it
    unfiled--;
  });
}

const keepLabel = (text) => sessionStorage.setItem("label " + location.pathname, text);

// announceDraft lets the other editors see that this one is answering, while there is a draft in sight.
async function announceDraft(form) {
  const text = form.querySelector("textarea");
  const address = form.action.replace(/send$/, "answering");
  for (;;) {
    const answering = text.value && !sending.has(form) && !document.hidden;
    if (answering) await ask(address, { method: "POST" }).catch(() => {}); // stayLive reports it
    await pause(answering ? 3000 : 250);
  }
}

// watchForTips runs in a hidden tab too. The notice is always the same, since the
// computer may show it on a locked screen, and keep it.
async function watchForTips() {
  const title = document.title;
  let known;
  for (;;) {
    try {
      const { unread, latest } = JSON.parse(await ask("/news"));
      document.title = unread ? `(${unread}) ${title}` : title;
      if (latest > known) notify();
      known = Math.max(latest, known ?? 0);
    } catch {
      document.title = `(?) ${title}`; // signed out or cut off, which must not look like no news
    }
    await pause(5000);
  }
}

function notify() {
  if (window.Notification?.permission !== "granted") return;
  try {
    const notice = new Notification("Lanternpost", { body: "There is something new at the desk.", tag: "news", renotify: true });
    notice.onclick = () => window.focus();
  } catch {} // phones allow notices only from a service worker; the title still tells
}

function offerNotices(button) {
  const offer = () => (button.hidden = window.Notification?.permission !== "default");
  button.addEventListener("click", () => Notification.requestPermission().then(offer));
  offer();
}

tidy(document);
acknowledge(document);
if ($("#notify")) {
  offerNotices($("#notify"));
  watchForTips();
}
if ($("#compose")) announceDraft($("#compose"));
if ($("[data-every]")) stayLive(Number($("[data-every]").dataset.every));
for (const form of document.querySelectorAll("[data-draft]")) compose(form);
if ($("#label")) {
  $("#label").value ||= sessionStorage.getItem("label " + location.pathname) ?? "";
  $("#label").addEventListener("input", ({ target }) => keepLabel(target.value));
  document.addEventListener("submit", file);
}
// Once the editor has begun to choose, a form keeps the version that it showed. If anyone files meanwhile, the desk refuses it.
document.addEventListener("input", ({ target }) => target.form?.removeAttribute("data-live"));
// A double click is one press. The second would abandon the first, and be told that its work was gone.
let pressed = -Infinity;
document.addEventListener("submit", (event) => {
  if (event.defaultPrevented) return;
  mayLeave = event.target.getAttribute("action") !== "/logout";
  if (event.timeStamp - pressed < 1000) event.preventDefault();
  pressed = event.timeStamp;
});
window.addEventListener("pageshow", () => (pressed = -Infinity));
// A label's limit is in bytes, which maxlength does not count.
document.addEventListener("input", ({ target }) => {
  if (!target.dataset.bytes) return;
  const fits = new TextEncoder().encode(target.value.trim()).length <= target.dataset.bytes;
  target.setCustomValidity(fits ? "" : "That is too long for a label.");
  target.reportValidity();
});
if ($("#page")) {
  $("#page").hidden = false;
  const unticked = new Set(); // the rows that the editor has taken out, which "All that match" spares
  function tickRows(ticked) {
    for (const row of document.querySelectorAll("#rows > li:has(input)")) row.querySelector("input").checked = ticked && !unticked.has(row.id);
    $("#page").checked = ticked;
  }
  // Under a search only a list can count the matches, so that is made once it is wanted.
  let countedAfter;
  async function countMatches() {
    const query = new URLSearchParams(location.search);
    countedAfter = $("#drawn").value;
    query.set("after", countedAfter);
    const { count, more } = JSON.parse(await ask("/matches?" + query));
    if (query.get("after") !== $("#drawn").value) return;
    $("#matches").textContent = `: ${count.toLocaleString("en")}${more ? ", and there may be more than this reaches" : ""}`;
    $("#counted").value = count;
  }
  $(".list").addEventListener("change", ({ target }) => {
    const row = target.closest("#rows > li");
    if (row && target.checked) unticked.delete(row.id);
    else if (row) unticked.add(row.id);
    if (target.id === "page") unticked.clear();
    if (target.id === "page" || target.id === "all" && target.checked) tickRows(target.checked);
    if (target.id === "page" && !target.checked && $("#all")) $("#all").checked = false;
    if ($("#matches") && countedAfter !== $("#drawn").value) countMatches().catch(() => {}); // the label stays true without
  });
}
