// Keeps a reader's place in the thread while it changes, and sees that no new reply goes unnoticed.
"use strict";
/* exported Reader */

/**
 * Where the reader was before a change: at the thread's end, or else with some entry so far from the window's top.
 * @typedef {{ known: Set<string>, atEnd: boolean, entry: Element | undefined, top: number }} Place
 */

class Reader {
  #live;
  #button = /** @type {HTMLElement} */ (document.getElementById("new-reply"));
  /** @type {Element | undefined} the first reply whose start has not been in sight */
  #unseen;
  #sight = new IntersectionObserver(() => this.#update(), { threshold: [0, 0.1, 0.25, 0.5, 0.75, 1] });

  /** @param {Element} live holds the thread */
  constructor(live) {
    this.#live = live;
    live.addEventListener("scroll", () => this.#update(), { capture: true });
    this.#button.addEventListener("click", () => this.#open());
  }

  get #pane() {
    return this.#live.querySelector(".scroll");
  }

  #entries() {
    return [...this.#live.querySelectorAll("#items > li")];
  }

  /** @returns {Place} */
  place() {
    const entries = this.#entries();
    const entry = entries.at(-1);
    // The pane is reversed, so its end is at zero.
    const atEnd = (this.#pane?.scrollTop ?? 0) > -8;
    return { known: new Set(entries.map(({ id }) => id)), atEnd, entry, top: entry?.getBoundingClientRect().top ?? 0 };
  }

  /** @param {Place} before */
  follow({ known, atEnd, entry, top }) {
    const pane = this.#pane;
    if (!pane) return;
    if (!atEnd && entry?.isConnected) pane.scrollTop += entry.getBoundingClientRect().top - top;

    const entries = this.#entries();
    const isNew = (/** @type {Element} */ item) => !known.has(item.id) && item.matches(".message:not(.mine), :has(.doubted)");
    const answers = entries.slice(entries.findLastIndex((item) => item.matches(".mine")) + 1).filter(isNew);
    const isFirstDrawing = known.size === 0;
    const reply = answers[0] ?? entries.findLast(isNew);
    const pressed = isFirstDrawing && entries.find(({ id }) => id === this.#live.getAttribute("data-open-at"));
    if (pressed) this.#scrollTo(pressed);
    else if (reply && atEnd && answers.length) this.#scrollTo(reply);
    if (reply && !isFirstDrawing && !this.#unseen?.isConnected) {
      this.#unseen = reply;
      this.#sight.observe(reply);
    }
    this.#update();
  }

  /** @param {Element} reply */
  #scrollTo(reply) {
    const pane = /** @type {Element} */ (this.#pane);
    pane.scrollTop += reply.getBoundingClientRect().top - pane.getBoundingClientRect().top - 8;
  }

  #open() {
    if (!this.#unseen?.isConnected) return;
    this.#scrollTo(this.#unseen);
    this.#live.scrollIntoView({ block: "nearest" });
    /** @type {HTMLElement} */ (this.#pane).focus();
    this.#update();
  }

  /** @param {Element} reply */
  #startsInSight(reply) {
    const { top } = reply.getBoundingClientRect();
    const pane = /** @type {Element} */ (this.#pane).getBoundingClientRect();
    const line = 24;
    return top >= Math.max(pane.top, 0) && top + line <= Math.min(pane.bottom, innerHeight);
  }

  #update() {
    if (this.#unseen && (!this.#unseen.isConnected || this.#startsInSight(this.#unseen))) {
      this.#sight.disconnect();
      this.#unseen = undefined;
    }
    this.#button.hidden = !this.#unseen;
  }
}
