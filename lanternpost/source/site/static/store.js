// The browser's storage, as one IndexedDB database that has one owner at a time.
//
// It promises that a commit that succeeded is on the disk, that any other happened in full or
// not at all, and that once another tab has opened the store this one can commit nothing.
// While there is nothing to keep, there is no database.
"use strict";

const databaseName = "lanternpost";
const databaseVersion = 1;
const tables = ["owner", "entries", "pages"];

const outcome = (request) =>
  new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

class Store {
  #owner = crypto.randomUUID();
  #exists = false;
  #signed = true; // the store holds this tab's name; if not it holds none, since it had no room
  #connection = null; // null until it is needed, and after the browser has closed it

  // claim makes this tab the owner, and returns the saved entries, or null if the browser refuses storage.
  async claim() {
    try {
      await this.#connect({ create: false });
    } catch (error) {
      if (error.name === "AbortError") return []; // there is no database
      if (error.name === "VersionError") throw error; // a newer page made it
      return null;
    }
    this.#exists = true;
    try {
      return await this.#takeOver((owner) => owner.put(this.#owner, 0));
    } catch (error) {
      if (error.name !== "QuotaExceededError") throw error;
    }
    // A full store still deletes. That shuts the last tab out too, and lets the source erase.
    this.#signed = false;
    return this.#takeOver((owner) => owner.delete(0));
  }

  async #takeOver(changeOwner) {
    let entries;
    await this.#transact((transaction) => {
      changeOwner(transaction.objectStore("owner"));
      entries = transaction.objectStore("entries").getAll();
    });
    return entries.result;
  }

  // sign writes this tab's name once there is room, so that of two tabs that found none, only one goes on.
  async #sign() {
    try {
      await this.#asOwner((transaction) => transaction.objectStore("owner").put(this.#owner, 0));
      this.#signed = true;
    } catch (error) {
      if (error.name !== "QuotaExceededError") throw error;
    }
  }

  // commit gives change the tables of entries and of pages, in one transaction.
  async commit(change) {
    if (!this.#exists) {
      await this.#connect({ create: true });
      this.#exists = true;
    }
    if (!this.#signed) await this.#sign();
    await this.#asOwner((transaction) => change(transaction.objectStore("entries"), transaction.objectStore("pages")));
  }

  #asOwner(fill) {
    const expected = this.#signed ? this.#owner : undefined;
    return this.#transact((transaction) => {
      const owner = transaction.objectStore("owner").get(0);
      owner.onsuccess = () => {
        if (owner.result === expected) fill(transaction);
        else transaction.abort();
      };
    });
  }

  async readPage(key) {
    const transaction = await this.#begin("readonly");
    return outcome(transaction.objectStore("pages").get(key));
  }

  // destroy removes the database, which a commit has just emptied.
  async destroy() {
    this.#disconnect();
    this.#exists = false;
    this.#signed = true; // as the next database will be
    const request = indexedDB.deleteDatabase(databaseName);
    // A frozen tab can hold this up. It is then done when that tab wakes or closes.
    const blocked = new Promise((resolve) => (request.onblocked = resolve));
    await Promise.race([outcome(request), blocked]);
  }

  async #transact(fill) {
    const transaction = await this.#begin("readwrite");
    fill(transaction);
    await new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error ?? new Error("another tab has the store"));
    });
  }

  // begin connects again if need be: a phone may close the connection while it sleeps. It never makes
  // a new database, since if the old one has been cleared, what this tab takes to be saved is not.
  async #begin(mode) {
    const start = () => this.#connection.transaction(tables, mode, { durability: "strict" });
    try {
      return start();
    } catch {
      await this.#connect({ create: false });
      return start();
    }
  }

  async #connect({ create }) {
    this.#disconnect();
    const request = indexedDB.open(databaseName, databaseVersion);
    request.onupgradeneeded = () => {
      if (!create) return request.transaction.abort();
      request.result.createObjectStore("owner").put(this.#owner, 0);
      request.result.createObjectStore("entries", { keyPath: "path" });
      request.result.createObjectStore("pages");
    };
    this.#connection = await outcome(request);
    this.#connection.onversionchange = () => this.#disconnect();
  }

  #disconnect() {
    this.#connection?.close();
    this.#connection = null;
  }
}
