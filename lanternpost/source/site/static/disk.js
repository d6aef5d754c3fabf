// A file system in the browser's storage, under Go's package os. So the page keeps a conversation
// with the same code, and in the same encrypted files, as the program. Nothing here sees a key.
//
// Go calls it as it would call Node's fs. As on a disk, what is written is durable after fsync.
// Renaming and removing are atomic, and durable at once. It needs store.js.
"use strict";

// A file is kept in pages. Chromium puts small values in a log, which is quick, but gives back their room
// only much later: a document that was too large for it would leave it full. Large values get files of
// their own. So documents, which are the only files that Go creates with O_EXCL, have large pages.
const smallPage = 32 << 10;
const largePage = 512 << 10;

const maxUnsaved = 1 << 20; // bytes of one file; then they are saved unasked, so no document is held in memory
const maxCachedPages = 4; // of one file: a commit reads its log's first page, and changes its last

const flags = { O_WRONLY: 1, O_RDWR: 2, O_CREAT: 64, O_EXCL: 128, O_TRUNC: 512, O_APPEND: 1024, O_DIRECTORY: 65536 };
const modes = { file: 0o100600, directory: 0o40700 };

const failure = (code) => Object.assign(new Error(code), { code });
const parentOf = (path) => path.slice(0, path.lastIndexOf("/")) || "/";

// An Entry is a file or a directory.
class Entry {
  unsaved = new Map(); // pages, by number
  cached = new Map(); // saved pages, the least recently used first
  inStore = false;
  removed = false;

  constructor({ path, isDirectory, id = crypto.randomUUID(), size = 0, pageSize = smallPage }) {
    Object.assign(this, { path, isDirectory, id, size, pageSize });
  }

  saveTo(entries, pages, path = this.path) {
    entries.put({ path, isDirectory: this.isDirectory, id: this.id, size: this.size, pageSize: this.pageSize });
    for (const [number, page] of this.unsaved) pages.put(page, [this.id, number]);
  }

  markSaved() {
    this.inStore = true;
    for (const [number, page] of this.unsaved) this.cache(number, page);
    this.unsaved.clear();
  }

  deleteFrom(entries, pages) {
    entries.delete(this.path);
    pages.delete(IDBKeyRange.bound([this.id, 0], [this.id, Infinity]));
  }

  cache(number, page) {
    this.cached.delete(number);
    this.cached.set(number, page);
    if (this.cached.size > maxCachedPages) this.cached.delete(this.cached.keys().next().value);
  }

  stat() {
    const mode = this.isDirectory ? modes.directory : modes.file;
    const unused = { dev: 0, ino: 0, nlink: 1, uid: 0, gid: 0, rdev: 0, blksize: 0, blocks: 0, atimeMs: 0, mtimeMs: 0, ctimeMs: 0 };
    return { ...unused, mode, size: this.size, isDirectory: () => this.isDirectory };
  }
}

class Disk {
  #store = null; // stays null if the browser keeps nothing; every page then stays unsaved
  #entries = new Map([["/", new Entry({ path: "/", isDirectory: true })]]);
  #handles = new Map();
  #nextHandle = 3; // after standard input, output and error

  // mount takes the store over from any other tab.
  async mount() {
    const store = new Store();
    const saved = await store.claim();
    if (!saved) return;
    this.#store = store;
    for (const record of saved) {
      const entry = new Entry(record);
      entry.inStore = true;
      this.#entries.set(entry.path, entry);
    }
  }

  get keepsNothing() {
    return !this.#store;
  }

  async open(path, how) {
    const creating = how & flags.O_CREAT;
    let entry = creating ? this.#entries.get(path) : this.#find(path);
    if (entry && creating && how & flags.O_EXCL) throw failure("EEXIST");
    if (entry && how & flags.O_TRUNC) {
      await this.unlink(path);
      entry = null;
    }
    if (!entry) {
      this.#find(parentOf(path));
      entry = new Entry({ path, isDirectory: false, pageSize: how & flags.O_EXCL ? largePage : smallPage });
      this.#entries.set(path, entry);
    }
    const handle = this.#nextHandle++;
    this.#handles.set(handle, { entry, position: how & flags.O_APPEND ? entry.size : 0 });
    return handle;
  }

  close(handle) {
    this.#handles.delete(handle);
  }

  // read and write are given a null position to go on from the last.
  async read(handle, buffer, _offset, _length, position) {
    const file = this.#opened(handle);
    const from = position ?? file.position;
    const length = Math.max(Math.min(buffer.length, file.entry.size - from), 0);
    for (const { number, start, done, size } of spans(file.entry, from, length)) {
      const page = await this.#page(file.entry, number);
      buffer.set(page.subarray(start, start + size), done);
    }
    if (position === null) file.position += length;
    return length;
  }

  async write(handle, buffer, _offset, _length, position) {
    const file = this.#opened(handle);
    const { entry } = file;
    const from = position ?? file.position;
    for (const { number, start, done, size } of spans(entry, from, buffer.length)) {
      const old = await this.#page(entry, number);
      const page = new Uint8Array(Math.max(old.length, start + size));
      page.set(old);
      page.set(buffer.subarray(done, done + size), start);
      entry.unsaved.set(number, page);
      entry.size = Math.max(entry.size, from + done + size);
    }
    if (position === null) file.position += buffer.length;
    if (entry.unsaved.size * entry.pageSize > maxUnsaved) await this.#save(entry);
    return buffer.length;
  }

  async fsync(handle) {
    const { entry } = this.#opened(handle);
    if (!entry.isDirectory) await this.#save(entry);
  }

  fstat(handle) {
    return this.#opened(handle).entry.stat();
  }

  stat(path) {
    return this.#find(path).stat();
  }

  lstat(path) {
    return this.stat(path);
  }

  readdir(path) {
    const children = [...this.#entries.keys()].filter((child) => child !== "/" && parentOf(child) === path);
    return children.map((child) => child.slice(child.lastIndexOf("/") + 1));
  }

  async mkdir(path) {
    if (this.#entries.has(path)) throw failure("EEXIST");
    this.#find(parentOf(path));
    const entry = new Entry({ path, isDirectory: true });
    await this.#save(entry);
    this.#entries.set(path, entry);
  }

  async rename(from, to) {
    const entry = this.#find(from);
    const replaced = this.#entries.get(to);
    this.#find(parentOf(to));
    if (entry.isDirectory || replaced?.isDirectory) throw failure("EISDIR");
    if (replaced === entry) return;
    await this.#store?.commit((entries, pages) => {
      replaced?.deleteFrom(entries, pages);
      entries.delete(from);
      entry.saveTo(entries, pages, to);
    });
    if (this.#store) entry.markSaved();
    if (replaced) replaced.removed = true;
    entry.path = to;
    this.#entries.delete(from);
    this.#entries.set(to, entry);
  }

  async unlink(path) {
    const entry = this.#find(path);
    if (entry.isDirectory) throw failure("EISDIR");
    await this.#remove(entry);
  }

  async rmdir(path) {
    const entry = this.#find(path);
    if (!entry.isDirectory) throw failure("ENOTDIR");
    if (this.readdir(path).length > 0) throw failure("ENOTEMPTY");
    await this.#remove(entry);
    if (this.readdir("/").length === 0) await this.#store?.destroy();
  }

  #find(path) {
    const entry = this.#entries.get(path);
    if (!entry) throw failure("ENOENT");
    return entry;
  }

  #opened(handle) {
    const file = this.#handles.get(handle);
    if (!file) throw failure("EBADF");
    if (file.entry.removed) throw failure("ESTALE");
    return file;
  }

  async #page(entry, number) {
    if (entry.unsaved.has(number)) return entry.unsaved.get(number);
    if (number * entry.pageSize >= entry.size) return new Uint8Array(0);
    const page = entry.cached.get(number) ?? (await this.#store.readPage([entry.id, number]));
    if (!page) throw failure("EIO");
    entry.cache(number, page);
    return page;
  }

  async #save(entry) {
    if (!this.#store) return;
    await this.#store.commit((entries, pages) => entry.saveTo(entries, pages));
    entry.markSaved();
  }

  async #remove(entry) {
    if (entry.inStore) await this.#store.commit((entries, pages) => entry.deleteFrom(entries, pages));
    entry.removed = true;
    this.#entries.delete(entry.path);
  }
}

// spans cuts a range of a file into the parts that lie in each page.
function* spans({ pageSize }, from, length) {
  for (let done = 0; done < length; ) {
    const start = (from + done) % pageSize;
    const size = Math.min(pageSize - start, length - done);
    yield { number: Math.floor((from + done) / pageSize), start, done, size };
    done += size;
  }
}

// lend has fs, the stand-in that Go's own script provides, pass its calls to disk, one at a time.
function lend(disk, fs) {
  const print = fs.write.bind(fs);
  let last = Promise.resolve();
  fs.constants = flags;
  fs.fchmod = (fd, mode, answer) => answer(null); // there are no other users
  for (const call of ["open", "close", "read", "write", "fsync", "fstat", "stat", "lstat", "readdir", "mkdir", "rename", "unlink", "rmdir"]) {
    fs[call] = (...args) => {
      if (call === "write" && args[0] <= 2) return print(...args);
      const answer = args.pop();
      const result = last.then(() => disk[call](...args));
      last = result.catch(() => {});
      result.then((value) => answer(null, value), (error) => answer(asErrno(error)));
    };
  }
}

function asErrno(error) {
  if (typeof error?.code === "string") return error;
  return failure(error?.name === "QuotaExceededError" ? "ENOSPC" : "EIO");
}
