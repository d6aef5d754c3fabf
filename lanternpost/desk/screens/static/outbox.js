// What was on its way when its page was left. The tab's next page sends it again under the same id, so it is filed once.
// It is no draft any more, and stays here, in sight, until a desk has confirmed it or the editor has discarded it.
"use strict";
/* exported Outbox */

/**
 * @typedef {object} Outgoing
 * @property {string} action the address of its form
 * @property {string} body its form's fields
 * @property {string} what such as "Your reply to Quiet Heron"
 * @property {string} page the address of its conversation
 * @property {string} [refusal] if set, it goes again only if the editor asks
 */

class Outbox {
  /** @type {Outgoing[]} */
  #waiting = JSON.parse(sessionStorage.getItem("outbox") ?? "[]");
  /** @type {Map<Outgoing, string>} */
  #failures = new Map();
  #post;
  #turn = Promise.resolve();

  /** @param {(action: string, body: string) => Promise<unknown>} post rejects with words for the editor, and a status as their cause */
  constructor(post) {
    this.#post = post;
    for (const key of Object.keys(sessionStorage).filter((key) => key.startsWith("draft "))) {
      const { going, rest } = JSON.parse(sessionStorage.getItem(key) ?? "{}");
      if (!going?.length) continue;
      this.#waiting.push(...going);
      this.#keep();
      sessionStorage.setItem(key, JSON.stringify({ text: rest.trimStart(), id: crypto.randomUUID() }));
    }
    for (const message of this.#waiting) {
      if (message.refusal) this.#failures.set(message, message.refusal);
      else this.#send(message);
    }
    this.#show();
  }

  get length() {
    return this.#waiting.length;
  }

  /**
   * after resolves once a form's earlier messages have been tried, so that a new one does not overtake them.
   * @param {string} action
   */
  after(action) {
    return this.#waiting.some((message) => message.action === action) ? this.#turn : undefined;
  }

  #keep() {
    sessionStorage.setItem("outbox", JSON.stringify(this.#waiting));
  }

  /** @param {Outgoing} message */
  #drop(message) {
    this.#waiting = this.#waiting.filter((other) => other !== message);
    this.#failures.delete(message);
    this.#keep();
    this.#show();
  }

  /** @param {Outgoing} message */
  #send(message) {
    this.#failures.delete(message);
    this.#turn = this.#turn.then(async () => {
      try {
        await this.#post(message.action, message.body);
        this.#drop(message);
      } catch (error) {
        const { message: words, cause: status } = /** @type {Error} */ (error);
        this.#failures.set(message, words);
        if (typeof status === "number" && status < 500 && status !== 401) message.refusal = words;
        this.#keep();
        this.#show();
      }
    });
  }

  #show() {
    document.getElementById("outbox")?.replaceChildren(...this.#waiting.map((message) => this.#draw(message)));
  }

  /** @param {Outgoing} message */
  #draw(message) {
    const make = (/** @type {string} */ tag, /** @type {object} */ properties) => Object.assign(document.createElement(tag), properties);
    const failure = this.#failures.get(message);
    const notice = make("div", { className: failure ? "notice bad" : "notice" });
    notice.append(make("a", { href: message.page, textContent: message.what }), failure ? ` is not confirmed. ${failure}` : " is on its way…");
    if (!failure) return notice;
    const fields = new URLSearchParams(message.body);
    const retry = () => {
      this.#send(message);
      this.#show();
    };
    notice.append(
      make("p", { className: "unsent", dir: "auto", textContent: fields.get("text") ?? fields.get("note") }),
      make("button", { className: "small", textContent: "Try again", onclick: retry }),
      " ",
      make("button", { className: "small", textContent: "Discard", onclick: () => this.#drop(message) }),
    );
    return notice;
  }
}
