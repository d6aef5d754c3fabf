// An editor clears an inbox from the keyboard, through her own program and a slow desk.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import http from "node:http";
import path from "node:path";
import readline from "node:readline";
import test from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { openSealed } from "./programs.js";
import { stop, timeout } from "./stage.js";
import { WebStage, until } from "./web.js";

// A SlowDesk passes calls on to a desk. Every answer comes late, and those to calls that file messages can be held back.
class SlowDesk {
  static lag = 100;
  calls = [];
  held = 0;
  hold = () => {};

  async before(desk) {
    const server = http.createServer((request, response) => {
      const onward = http.request(desk + request.url, { method: request.method, headers: request.headers }, async (answer) => {
        this.calls.push(request.url);
        await sleep(SlowDesk.lag);
        if (request.url.endsWith("/SubmitEach")) return this.passEach(answer, response);
        if (/\/(Submit|ChangeSeen)$/.test(request.url)) await this.holdOne();
        answer.pipe(response.writeHead(answer.statusCode, answer.headers));
      });
      request.pipe(onward.on("error", () => response.destroy()));
    });
    await once(server.listen(0, "127.0.0.1").unref(), "listening");
    return `http://127.0.0.1:${server.address().port}`;
  }

  async holdOne() {
    this.held++;
    await this.hold();
    this.held--;
  }

  // passEach is for a call that files in several conversations, and has a line in its answer for each.
  async passEach(answer, response) {
    response.writeHead(answer.statusCode, answer.headers);
    for await (const line of readline.createInterface({ input: answer })) {
      await this.holdOne();
      response.write(`${line}\n`);
    }
    response.end();
  }

  // during holds the answers until work is over.
  async during(work) {
    let release;
    const released = new Promise((resolve) => (release = resolve));
    this.hold = () => released;
    await work().finally(release);
  }
}

test("an editor's busy day", { timeout }, async (t) => {
  const stage = new WebStage();
  t.after(() => stage.close());
  const desk = new SlowDesk();
  const { robin, ines } = await openSealed(stage, { via: (address) => desk.before(address) });
  await stage.launch();
  const page = await stage.page();
  const { keyboard } = page;
  const questions = [];
  page.on("dialog", (question) => questions.push(question.type()) && question.accept());
  const signIn = () => page.context().addCookies([{ name: "lanternpost-editor", value: robin.token, url: robin.pages }]);
  await signIn();

  const sources = (flags, tips) => promisify(execFile)("go", ["run", "./testdata/tips", ...flags, `${stage.dir}/net/network.toml`, stage.address, stage.dir, ...tips], { cwd: fileURLToPath(new URL(".", import.meta.url)) });
  const send = (...tips) => sources([], tips);
  const press = (name) => page.getByRole("button", { name, exact: true }).click();
  const see = (text) => page.getByText(text).first().waitFor();
  const picture = (name) => process.env.SCREENSHOTS && page.screenshot({ path: path.join(process.env.SCREENSHOTS, `day-${name}.png`) });
  const reply = page.getByLabel("Reply to the source");
  const note = page.getByLabel("Note for editors");
  const isReady = () => page.waitForFunction(() => document.activeElement.id === "text" && !location.hash);
  const list = async (query = "", editor = robin) => (await editor(`conversations?${query}`)).conversations ?? [];
  const said = async (id) => (await robin(`conversations/${id}`)).entries.filter(({ kind }) => kind === "editor").map(({ text }) => text);
  const open = async (id) => {
    await page.goto(`${robin.pages}c/${id}`);
    await isReady();
  };
  const opened = async (id) => {
    await page.waitForURL((url) => url.pathname === `/c/${id}`);
    await isReady();
  };

  await send("The harbour contract was rigged.", "The river readings were changed.", "The mayor has a second salary.");
  const [first, second, third] = await until("three tips", async () => (await list()).length === 3 && (await list()).map(({ id }) => id));

  await t.test("news of a key is no fault, and can be acknowledged", async () => {
    await page.goto(robin.pages);
    await see("A key of ines has joined");
    assert.equal(await page.locator(".notice.bad:visible").count(), 0);
    await picture("1-inbox");
    await stage.audit(page, "day-inbox");
    await press("Got it");
    await page.locator("#news").waitFor({ state: "detached" });
    assert.match((await robin("keys")).notices.join(), /ines/);
  });

  await t.test("a reply is saved in the program, and not on a desk", async () => {
    await page.getByRole("link", { name: "Saved replies" }).click();
    desk.calls.length = 0;
    for (const [name, text] of [["Thanks", "Thank you. We are looking into it."], ["Papers", "Do you have <b>documents</b>?"]]) {
      await page.getByLabel("Name").first().fill(name);
      await page.getByLabel("Text").first().fill(text);
      await page.getByLabel("Text").first().press("Control+Enter");
      await page.locator("summary", { hasText: name }).waitFor();
      await page.reload();
    }
    assert.deepEqual(desk.calls.filter((call) => /\/(Submit|SubmitEach|Change|ChangeSeen|ChangeAccount|Bulk|AddToKeyStore)$/.test(call)), []);
    await picture("2-saved");
    await stage.audit(page, "day-saved");
  });

  await t.test("one key sends a reply, and opens the next unread with its box ready", async () => {
    await page.goto(robin.pages);
    await keyboard.press("Control+Shift+Enter");
    await opened(first);
    await keyboard.press("Control+Shift+Digit1");
    await desk.during(async () => {
      await keyboard.press("Control+Shift+Enter");
      await see("Sending…");
      assert(await page.evaluate(() => !dispatchEvent(new Event("beforeunload", { cancelable: true }))), "closing the tab would ask nothing");
      await picture("3-sending");
    });
    await opened(second);
    assert.equal(await reply.inputValue(), "");
    await stage.audit(page, "day-conversation");
    await keyboard.type("Which river? ");
    await keyboard.press("Control+Shift+Digit2");
    await keyboard.press("Control+Shift+Enter");
    await opened(third);
    await keyboard.press("Control+Shift+Enter");
    await see("Everything has been read.");
    assert.deepEqual([await said(first), await said(second), await said(third)], [["Thank you. We are looking into it."], ["Which river? Do you have <b>documents</b>?"], []]);
    await page.goto(robin.pages);
    await page.getByRole("link", { name: "Next unread" }).focus();
    for (const key of ["ArrowDown", "ArrowDown", "Enter"]) await keyboard.press(key);
    await opened(first);
  });

  await t.test("an editor who types on stays, and the focus with her", async () => {
    for (const box of [reply, note]) {
      await open(third);
      await reply.fill("How do you know?");
      await desk.during(async () => {
        await keyboard.press("Control+Shift+Enter");
        await see("Sending…");
        await box.focus();
        await keyboard.type("Ask ");
      });
      await page.getByText("Sending…").waitFor({ state: "detached" });
      await keyboard.type("the clerk");
      assert.equal(await box.inputValue(), "Ask the clerk");
      await page.reload();
      await page.waitForFunction((id) => document.activeElement.id === id, await box.getAttribute("id"));
      await box.fill("");
    }
  });

  await t.test("what she types while the next conversation loads does not run on in its box", async () => {
    for (const id of ["note", "text"]) {
      await robin(`conversations/${second}?version=${(await robin(`conversations/${second}`)).version}`, { read: false }, "PATCH");
      await open(third);
      await page.evaluate((id) => {
        const typeOn = () => {
          document.getElementById(id).focus();
          document.execCommand("insertText", false, "The clerk is ");
          fetch("/typed");
        };
        addEventListener("beforeunload", () => setTimeout(typeOn)); // Playwright reaches no page that is being left
      }, id);
      const typed = page.waitForRequest("**/typed");
      await page.route("**/next?*", (route) => typed.then(() => route.continue()), { times: 1 });
      await keyboard.press("Control+Shift+Enter");
      await page.waitForURL((url) => url.pathname === `/c/${second}`);
      await keyboard.type("Jan Kowal.");
      assert.equal(await reply.inputValue(), "");
      await keyboard.press("Control+Shift+Enter");
      await see("This is another source.");
      await picture("3-typed-on");
      await keyboard.press("Tab");
      await opened(second);
      await open(third);
      assert.equal(await page.inputValue(`#${id}`), "The clerk is ");
      await page.fill(`#${id}`, "");
    }
  });

  await t.test("a tab that is duplicated during a send repeats nothing", async () => {
    await open(third);
    let twin;
    await desk.during(async () => {
      for (const text of ["First.", "Second."]) {
        await keyboard.type(text);
        await keyboard.press("Control+Enter");
      }
      [twin] = await Promise.all([page.waitForEvent("popup"), page.evaluate(() => void window.open(location.href))]);
      await twin.locator("#outbox", { hasText: "is on its way" }).waitFor();
    });
    await twin.locator("#outbox:empty").waitFor({ state: "attached" });
    await twin.close();
    await page.getByText("Sending…").waitFor({ state: "detached" });
    assert.deepEqual((await said(third)).filter((text) => /^(First|Second)/.test(text)), ["First.", "Second."]);
  });

  await t.test("going back at once neither asks, nor loses a reply, nor keeps it as a draft", async () => {
    questions.length = 0;
    for (const lost of [false, true]) {
      await page.goto(robin.pages);
      await page.locator(`#c${first} a`).click();
      await opened(first);
      const text = `At noon, ${lost}.`;
      if (lost) await page.route("**/send", () => {}, { times: 1 });
      await reply.fill(text);
      await desk.during(async () => {
        await keyboard.press("Control+Enter");
        await page.evaluate(() => history.back());
        await page.locator("#outbox", { hasText: "is on its way" }).waitFor();
      });
      await page.locator("#outbox:empty").waitFor({ state: "attached" });
      await open(first);
      assert.equal(await reply.inputValue(), "");
      assert.equal((await said(first)).filter((other) => other === text).length, 1);
    }
    assert.deepEqual(questions, []);
  });

  await t.test("a reply that fails after its page was left stays in sight, with what waited behind it", async () => {
    let fails = false;
    await page.route("**/send", (route) => fails && route.abort());
    for (const text of ["One.", "Two."]) {
      await keyboard.type(text);
      await keyboard.press("Control+Enter");
    }
    await keyboard.type("Thr");
    fails = true;
    await page.getByRole("link", { name: "Conversations", exact: true }).click();
    await page.locator("#outbox .bad", { hasText: "Two." }).waitFor();
    await picture("4-not-confirmed");
    await stage.audit(page, "day-outbox");
    await page.unrouteAll();
    await open(first);
    await page.locator("#outbox:empty").waitFor({ state: "attached" });
    assert.equal(await reply.inputValue(), "Thr");
    assert.deepEqual((await said(first)).slice(-2), ["One.", "Two."]);
    await reply.fill("");
  });

  await t.test("Assign may be pressed again while the first is on its way", async () => {
    const assign = async (name) => {
      await page.getByLabel("Assigned to").selectOption(name);
      await press("Assign");
    };
    await ines(`conversations/${first}`, { read: true }, "PATCH");
    await desk.during(async () => {
      for (const name of ["robin", "robin", "ines"]) await assign(name);
      await until("the first", () => desk.held);
    });
    await until("the last", async () => (await robin(`conversations/${first}`)).assignee === "ines");
    assert.equal(await page.locator("#unfiled").textContent(), "");
    await until("her row to be unread", async () => (await list("view=unread", ines)).some(({ id }) => id === first));
  });

  await t.test("a colleague's note or assignment makes her row unread", async () => {
    const acts = [
      async () => ines(`conversations/${first}?version=${(await ines(`conversations/${first}`)).version}`, { assignee: "robin" }, "PATCH"),
      () => ines(`conversations/${first}/messages`, { id: "for robin", text: "Ask about the tender.", note: true }),
    ];
    for (const act of acts) {
      await open(first);
      await page.goto(robin.pages);
      await page.locator(`#c${first}:not(.unread)`).waitFor();
      await act();
      await page.locator(`#c${first}.unread`).waitFor();
    }
    await open(first);
  });

  await t.test("a reply goes to the ticked rows from the keyboard, and a second names who is left out and why", async () => {
    async function replyToRows(count) {
      await page.goto(robin.pages);
      for (let i = 0; i < count; i++) for (const key of ["ArrowDown", "Space"]) await keyboard.press(key);
      const ticked = await page.locator("#rows li:has(:checked)").evaluateAll((rows) => rows.map(({ id }) => id.slice(1)));
      await keyboard.press("Control+Enter");
      await page.getByRole("heading", { name: `Reply to ${count} sources` }).waitFor();
      await page.waitForFunction(() => document.activeElement.id === "text" && document.readyState === "complete");
      await keyboard.type("We publish on Friday.");
      return ticked;
    }
    const copies = (ids) => Promise.all(ids.map(async (id) => (await said(id)).filter((text) => text === "We publish on Friday.").length));
    const ticked = await replyToRows(2);
    await desk.during(async () => {
      await keyboard.press("Control+Enter");
      await page.getByRole("progressbar", { name: "Copies sent" }).waitFor();
    });
    await see("Sent to 2 of 2 sources.");
    const all = [first, second, third];
    assert.deepEqual(await copies(all), all.map((id) => Number(ticked.includes(id))));

    await replyToRows(3);
    await keyboard.press("Control+Enter");
    await see("Sent to 1 of 3 sources.");
    await see("2 conversations left out. An earlier reply to many has sent it the same words");
    assert.equal(await page.locator("#missed .recipients a").count(), 2);
    await picture("5-left-out");
    await press("Back to the inbox");
    assert.deepEqual(await copies(all), [1, 1, 1]);
  });

  await t.test("a note that the live page has shown does not stop Open to all", async () => {
    await robin(`conversations/${second}?version=${(await robin(`conversations/${second}`)).version}`, { editors: ["robin", "ines"] }, "PATCH");
    await open(second);
    await page.locator("#audience").click();
    await page.getByLabel("ines").uncheck();
    await ines(`conversations/${second}/messages`, { id: "note", text: "I know this river.", note: true });
    await see("I know this river.");
    await press("Open to all");
    await see("Visible to all editors");
  });

  await t.test("a conversation that keeps growing can be marked as spam", async () => {
    await open(third);
    await page.route(`**/c/${third}?*`, () => {});
    await page.evaluate(() => document.querySelector("#marking").removeAttribute("data-live"));
    const grow = (id) => ines(`conversations/${third}/messages`, { id, text: id });
    await grow("more");
    await press("Mark as spam");
    await see("Mark as spam all the same?");
    await page.unrouteAll();
    await stage.audit(page, "day-spam");
    await grow("yet more");
    await press("Mark it without reading");
    await see("1 conversation: marked as spam");
  });

  await t.test("a reply to all that match counts them first, and reaches each source once though the program is killed", async () => {
    const tips = Array.from({ length: 52 }, (_, i) => `My bill ${i} is wrong too.`);
    await send(...tips);
    await until("the tips", async () => (await list("q=bill")).length >= 50 && (await page.goto(robin.pages)) && page.getByRole("link", { name: "Inbox 54" }).count());
    await page.goto(`${robin.pages}?q=bill`);
    await page.locator("#rows input").first().check();
    await page.getByLabel("All that match: 52").check();
    const spared = await page.locator("#rows li").nth(2).getAttribute("id");
    const sparedTip = await page.locator(`#${spared} .gist`).innerText();
    await page.locator(`#${spared} input`).uncheck();
    await picture("5-ticked");
    await press("Reply…");
    await page.getByRole("heading", { name: "Reply to 51 sources" }).waitFor();
    await see("1 conversation left out, for having no tick.");
    await page.waitForFunction(() => document.activeElement.id === "text");
    await keyboard.press("Control+Shift+Digit1");
    await picture("6-to-many");
    await stage.audit(page, "day-to-many");

    let answers = 20;
    desk.hold = () => (answers-- > 0 ? sleep(50) : new Promise(() => {}));
    await keyboard.press("Control+Enter");
    await see("20 of 51 so far");
    await until("more copies to be filed", () => answers < 0);
    await picture("7-progress");
    await stage.audit(page, "day-progress");
    const report = new URL(page.url()).pathname.slice(1);
    await stop(robin.program, "SIGKILL");
    desk.hold = () => {};
    await robin.start();
    await signIn();
    await page.goto(robin.pages + report);
    await see("Sent to 51 of 51 sources.");
    await picture("8-sent");

    const ids = [];
    for (let after = "", more = true; more; ) {
      const { conversations, next } = await robin(`conversations?q=bill&after=${after}`);
      ids.push(...conversations.map(({ id }) => id));
      [after, more] = [next, Boolean(next)];
    }
    assert.equal(ids.length, 52);
    const copy = "Thank you. We are looking into it.";
    await Promise.all(ids.map(async (id) => assert.deepEqual(await said(id), spared === `c${id}` ? [] : [copy])));

    // Replies come in order, so a source that has this one has every copy that it will ever get.
    await Promise.all(ids.map((id) => robin(`conversations/${id}/messages`, { id: "last", text: "Goodbye." })));
    const received = JSON.parse((await sources(["-until=Goodbye."], tips)).stdout);
    assert.deepEqual(received, tips.map((tip) => (tip === sparedTip ? ["Goodbye."] : [copy, "Goodbye."])));
  });

  await t.test("before a reply to many is written, the page says who is left out and why", async () => {
    await page.goto(`${robin.pages}?q=bill`);
    for (const row of [0, 1]) await page.locator("#rows input").nth(row).check();
    const id = (await page.locator("#rows li").first().getAttribute("id")).slice(1);
    await ines(`conversations/${id}?version=${(await ines(`conversations/${id}`)).version}`, { editors: ["ines"] }, "PATCH");
    await until("the restriction", async () => !(await list("q=bill")).some((other) => other.id === id));
    await press("Reply…");
    await page.getByRole("heading", { name: "Reply to 1 source" }).waitFor();
    await see("1 conversation left out. It has been deleted, or is restricted to other editors.");
    await picture("9-left-out-first");
  });

  await t.test("with no script, a reply leads to the next unread too", async () => {
    const plain = await stage.page({ javaScriptEnabled: false });
    await plain.context().addCookies([{ name: "lanternpost-editor", value: robin.token, url: robin.pages }]);
    await plain.goto(`${robin.pages}c/${first}`);
    await plain.getByLabel("Reply to the source").fill("With no script.");
    await plain.getByRole("button", { name: "Send, then next" }).click();
    await plain.getByText("My bill").waitFor();
    assert.equal(await plain.locator("#text:focus").count(), 1);
    assert.equal((await said(first)).at(-1), "With no script.");
  });

  await t.test("no page had an error", () => assert.deepEqual(stage.complaints.filter((complaint) => !complaint.includes(".localhost:")), []));
});
