// Keeps the thread up to date in place. Without this script a frame does the
// same by reloading, and only loses the reader's place and the announcements.
"use strict";

// Enter submits a codename or an address, whose fields have several lines only so as to fit a phone.
addEventListener("keydown", (event) => {
  const { target: field, key, ctrlKey, metaKey } = event;
  const submits = field.enterKeyHint === "go" || (field.id === "text" && (ctrlKey || metaKey));
  if (key !== "Enter" || !submits) return;
  event.preventDefault();
  field.form.requestSubmit(field.form.querySelector("button"));
});

// Only a form that is submitted takes a draft along. Back, Reload and closing the tab would lose it.
let lastSubmit;
addEventListener("submit", (event) => (lastSubmit = event));
addEventListener("beforeunload", (event) => {
  const isSubmitting = lastSubmit && !lastSubmit.defaultPrevented;
  const hasWork = document.getElementById("text")?.value.trim() || chosenFiles().length;
  if (!isSubmitting && hasWork) event.preventDefault();
});

// A browser's own control for files speaks the browser's language. So page.css hides it, and this names what was chosen.
const fileFields = () => [...document.querySelectorAll("#compose [type=file]")];
const chosenFiles = () => fileFields().flatMap((field) => [...field.files]);
function showChosen() {
  const names = new Set(chosenFiles().map((file) => file.webkitRelativePath.split("/")[0] || file.name));
  const isolated = (name) => Object.assign(document.createElement("bdi"), { textContent: name });
  document.getElementById("chosen").replaceChildren(...[...names].slice(0, 50).flatMap((name) => [isolated(name), " "]));
  document.getElementById("unchoose").hidden = !names.size;
}

/** @type {WeakMap<HTMLInputElement, File[]>} what each field had, since the browser replaces that at the next choice */
const added = new WeakMap();

/**
 * @param {HTMLInputElement} field
 * @param {File[]} files
 */
function setChosen(field, files) {
  const transfer = new DataTransfer();
  for (const file of files) transfer.items.add(file);
  field.files = transfer.files;
  added.set(field, files);
  showChosen();
}

/**
 * A file that is chosen twice goes once. Two files may have one name, as a camera's do.
 * @param {HTMLInputElement} field
 */
function addChosen(field) {
  const identity = (/** @type {File} */ file) => JSON.stringify([file.webkitRelativePath, file.name, file.size, file.lastModified]);
  const fresh = new Set([...field.files].map(identity));
  setChosen(field, [...(added.get(field) ?? []).filter((file) => !fresh.has(identity(file))), ...field.files]);
}
addEventListener("change", ({ target }) => target.type === "file" && addChosen(target));
addEventListener("click", ({ target }) => {
  if (target.id !== "unchoose") return;
  for (const field of fileFields()) setChosen(field, []);
  document.getElementById("file").focus();
});

// The second click of a double click may land on the next screen, and must approve nothing there. See also page.css.
addEventListener("click", (event) => event.detail > 1 && event.target.closest?.("main button") && event.preventDefault(), { capture: true });

addEventListener("visibilitychange", () => (document.title = "Lanternpost"));

// followThread does so until the screen that is showing has gone. ask(version) resolves
// to the thread that comes after that version, or to null if there will be no more.
async function followThread(ask) {
  const live = document.getElementById("live");
  const spoken = document.getElementById("spoken");
  if (!live) return;

  function announce(text) {
    const line = spoken.appendChild(document.createElement("p"));
    line.textContent = text;
    setTimeout(() => line.remove(), 5000);
  }

  // patch makes parent's children like fresh's. It keeps every element that it can, so that a
  // button keeps its focus, and details stay open, while a document's progress changes beside them.
  function patch(parent, fresh) {
    const wanted = [...fresh.childNodes];
    wanted.forEach((child, i) => {
      const old = parent.childNodes[i];
      if (old?.isEqualNode(child)) return;
      if (child.dataset?.spoken && child.dataset.spoken !== old?.dataset?.spoken) announce(child.dataset.spoken);
      if (!old) return parent.append(child);
      if (!child.tagName || old.tagName !== child.tagName || old.id !== child.id) return old.replaceWith(child);
      for (const name of old.getAttributeNames()) {
        if (name !== "open" && !child.hasAttribute(name)) old.removeAttribute(name);
      }
      for (const { name, value } of child.attributes) old.setAttribute(name, value);
      patch(old, child);
    });
    while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
  }

  // dropOmitted takes out the older entries that fresh leaves out, or patch would take all that follow them for new.
  function dropOmitted(fresh) {
    if (!fresh.querySelector("#omitted")) return;
    if (!live.querySelector("#omitted")) live.querySelector("#items")?.before(fresh.querySelector("#omitted").cloneNode(true));
    for (const old of live.querySelectorAll("#items > li")) {
      if (fresh.ownerDocument.getElementById(old.id)) continue;
      old.previousSibling.remove(); // the line break
      old.remove();
    }
  }

  // offerTeams brings the form's choice up to date. A tick whose team has gone stays, so that Send is refused and reaches nobody else.
  function offerTeams(offered) {
    const choice = document.getElementById("choice");
    const names = (root) => [...root.querySelectorAll("label")].map((label) => label.textContent + label.firstChild.value).join();
    const ticked = choice.querySelector(":checked");
    const hadFocus = ticked === document.activeElement;
    const options = offered.querySelector(".options");
    if (ticked && !options) return;
    if (ticked && !options.querySelector(`[value="${ticked.value}"]`)) options.prepend(ticked.parentNode.cloneNode(true), " ");
    if (names(choice) === names(offered)) return;
    choice.replaceChildren(offered);
    const same = ticked && choice.querySelector(`[value="${ticked.value}"]`);
    if (same) same.checked = true;
    if (hadFocus) same.focus();
  }

  const reader = new Reader(live); // in replies.js
  const replies = () => live.querySelectorAll(".message:not(.mine)");
  let version = "";
  do {
    const text = await ask(version);
    if (text === null || !live.isConnected) return;
    const { body } = new DOMParser().parseFromString(text, "text/html");
    body.querySelector("#compose")?.remove(); // a stand-in for this screen's own
    const offered = body.querySelector("#offered");
    offered?.remove();
    // A whole history that takes the place of its preview is a first drawing, and none of it is news.
    if (live.querySelector("#coming") && !body.querySelector("#coming")) {
      live.replaceChildren();
      version = "";
    }
    const place = reader.place();
    if (offered) offerTeams(offered.content);
    dropOmitted(body);
    const before = version ? replies().length : Infinity;
    version = body.dataset.version;
    live.toggleAttribute("data-unsent", "unsent" in body.dataset);
    live.toggleAttribute("data-void", "void" in body.dataset);
    if ("settled" in body.dataset) document.getElementById("problem")?.remove(); // a voiding that was in doubt no longer is
    patch(live, body);
    if (live.querySelector("#connection.ok")) document.querySelector("#problem[data-passing]")?.remove();
    reader.follow(place);
    if (document.hidden && replies().length > before) document.title = "● Lanternpost";
  } while (version); // the thread that says "not open here" has none
}
