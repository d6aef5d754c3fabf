// The keyboard's way through an inbox. Each key does what a button or a link does, so nothing needs it.
"use strict";

(() => {
  const box = /** @type {HTMLTextAreaElement | null} */ (document.querySelector("#compose #text, #to-many #text"));
  const saved = /** @type {HTMLButtonElement[]} */ ([...document.querySelectorAll("[data-saved]")]);

  for (const button of saved) {
    button.addEventListener("click", () => {
      if (!box) return;
      box.focus();
      box.dispatchEvent(new InputEvent("beforeinput")); // desk.js follows the box by these events
      box.setRangeText(button.dataset.saved ?? "", box.selectionStart, box.selectionEnd, "end");
      box.dispatchEvent(new InputEvent("input"));
    });
  }

  /** @param {Element} from has the focus */
  function goOn(from) {
    const sendAndNext = /** @type {HTMLButtonElement | null} */ (document.querySelector("#compose [name=next]"));
    if (from === box && sendAndNext && box.value.trim()) box.form?.requestSubmit(sendAndNext);
    else /** @type {HTMLElement | null} */ (document.querySelector("#next"))?.click();
  }

  /**
   * @param {Element} from has the focus
   * @param {number} step is 1 for the row below, and -1 for the one above
   */
  function moveInList(from, step) {
    const rows = [...document.querySelectorAll("#rows > li")];
    const row = rows[rows.findIndex((other) => other.contains(from)) + step];
    /** @type {HTMLElement | null} */ (row?.querySelector(from.matches("input") ? "input" : "a"))?.focus();
  }

  document.addEventListener("keydown", (event) => {
    const from = /** @type {Element} */ (event.target);
    const command = (event.ctrlKey || event.metaKey) && !event.altKey;
    const savedReply = saved[Number(event.code.match(/^Digit([1-9])$/)?.[1]) - 1];
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    const tick = /** @type {HTMLElement | null} */ (from.matches("#rows a") ? from.previousElementSibling : null);
    const toMany = /** @type {HTMLElement | null} */ (from.closest(".list:has(#rows :checked)")?.querySelector("[value=reply]") ?? null);
    if (from.id === "interrupted") return; // those keys were meant for the last page
    let act;
    if (command && event.key === "Enter" && from instanceof HTMLTextAreaElement && (from !== box || !event.shiftKey)) act = () => from.form?.requestSubmit();
    else if (command && event.key === "Enter" && event.shiftKey) act = () => goOn(from);
    else if (command && event.key === "Enter" && toMany) act = () => toMany.click();
    else if (event.key === " " && tick) act = () => tick.click();
    else if (command && event.shiftKey && from === box && savedReply) act = () => savedReply.click();
    else if (step && !command && from.matches(step > 0 ? "#rows *, #next, body" : "#rows *") && document.querySelector("#rows")) act = () => moveInList(from, step);
    if (!act || event.isComposing) return;
    event.preventDefault();
    if (!event.repeat || step) act(); // a key that is held down must not run through the inbox
  });

  const interrupted = JSON.parse(sessionStorage.getItem("interrupted") ?? "null");
  sessionStorage.removeItem("interrupted");

  // A conversation opens with the box for a reply ready. A page that is shown again gives the focus back to the note, if that had it.
  const note = /** @type {HTMLTextAreaElement | null} */ (document.querySelector("#noting #note"));
  if (!box || !note) return;
  const key = "box " + location.pathname;
  const [navigation] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));
  const isAgain = navigation?.type !== "navigate" || new URL(document.referrer || "about:blank").pathname === location.pathname;
  for (const field of [box, note]) field.addEventListener("focus", () => sessionStorage.setItem(key, field.id));
  const ready = isAgain && sessionStorage.getItem(key) === note.id ? note : box;
  if (location.hash === "#text") history.replaceState(history.state, "", location.pathname + location.search);

  // A page stays in sight until the next has come. If the editor turns to a box meanwhile, the rest of that text must not land in another source's.
  let isLeaving = false;
  window.addEventListener("beforeunload", () => {
    isLeaving = true;
    sessionStorage.removeItem("interrupted");
  });
  function noteInterruption() {
    if (isLeaving) sessionStorage.setItem("interrupted", JSON.stringify({ page: location.pathname, name: document.querySelector("h1")?.textContent }));
  }
  for (const field of [box, note]) {
    field.addEventListener("focus", noteInterruption);
    field.addEventListener("input", noteInterruption);
  }
  if (interrupted && interrupted.page !== location.pathname) {
    const notice = Object.assign(document.createElement("p"), { id: "interrupted", className: "notice", role: "alert", tabIndex: -1 });
    notice.textContent = `This is another source. What you had begun in ${interrupted.name} is a draft there. Press Tab to write here.`;
    box.form?.prepend(notice);
    notice.focus();
  } else if (document.activeElement === document.body) ready.focus({ preventScroll: true });
})();
