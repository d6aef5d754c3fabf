// A source returns to a long conversation, in the page that needs only a link and in the program's. An editor's file outlasts her program.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { existsSync, readdirSync } from "node:fs";
import test from "node:test";
import { openSealed } from "./programs.js";
import { stop, timeout } from "./stage.js";
import { Browser } from "./visitor.js";
import { WebStage, until } from "./web.js";

const replies = 400;

test("a long conversation", { timeout }, async (t) => {
  const stage = new WebStage();
  t.after(() => stage.close());
  const { robin } = await openSealed(stage);
  const site = await stage.publish("site", { strict: true });
  await stage.launch();
  const first = await (await Browser.launch(stage, "chromium")).open(site.link);
  const codename = await first.begin(() => {});
  await first.write("The first tip.");
  const { id } = await until("her inbox", async () => (await robin("conversations")).conversations.find((c) => c.preview));
  await first.browser.close();
  for (let from = 0; from < replies; from += 16) {
    const messages = Array.from({ length: 16 }, (_, i) => ({ id: `${from + i}`, text: `Reply ${from + i}. ${"word ".repeat(300)}` }));
    await robin(`conversations/${id}/batch`, { messages });
  }

  // comeBack fills in the codename, and holds the page to showing the newest first, and then the end of the whole, once each.
  async function comeBack(page, agree) {
    const shown = () => page.$$eval("#items .message .text", (all) => all.map((text) => text.textContent.split(".")[0]));
    await until("the codename's field", () => page.$("#codename"));
    await page.$eval("#codename", (field, typed) => (field.value = typed), codename);
    const began = Date.now();
    await page.$eval("#main button", (button) => button.click());
    await agree?.();
    await until("the newest", async () => (await shown().catch(() => [])).includes(`Reply ${replies - 1}`));
    t.diagnostic(`the newest after ${Date.now() - began} ms`);
    assert(await page.$("#coming"), "nothing says that the rest is coming");
    assert((await shown()).length < 20, "it is not a preview");
    await page.evaluate(() => new MutationObserver((changes) => (window.readOut = (window.readOut ?? []).concat(changes.flatMap((change) => [...change.addedNodes].map((line) => line.textContent.slice(0, 40)))))).observe(document.querySelector("#spoken"), { childList: true }));
    await until("the rest", () => page.$("#omitted"));
    t.diagnostic(`the rest after ${Date.now() - began} ms`);
    const texts = await shown();
    assert.deepEqual(texts, texts.map((_, i) => `Reply ${replies - texts.length + i}`));
    assert(!(await page.$("#coming")) && texts.length >= 200, "the preview has stayed");
    const spoken = await page.evaluate(() => window.readOut ?? []);
    assert(spoken.length < 20, `the history is read out as news: ${spoken}`);
  }

  await t.test("the page that needs only a link", async () => {
    const phone = await (await Browser.launch(stage, "chromium", { profile: "another" })).open(site.link);
    await phone.see("Begin a conversation");
    await phone.page.$eval("[href=return], [value=return]", (way) => way.click());
    await comeBack(phone.page, () => phone.press("Continue"));
    await phone.browser.close();
  });

  await t.test("the program's page", async () => {
    const page = await stage.page();
    const program = await stage.source("computer", page, "--proxy=none", stage.address);
    await page.goto(`${page.url()}return`);
    await comeBack(page);
    await stop(program, "SIGTERM");
  });

  await t.test("a file goes on after her program is killed", async () => {
    const body = randomBytes(30_000_000);
    const headers = { Authorization: `Bearer ${robin.token}` };
    const sending = fetch(`${robin.api}/api/conversations/${id}/files?id=a&name=film.bin&as_is=true`, { method: "POST", headers, body }).catch(() => "cut off");
    const parts = () => readdirSync(stage.file("archive"), { recursive: true }).length;
    const before = parts();
    while (!existsSync(stage.file("robin/outbox")) || parts() < before + 20) await new Promise((resolve) => setTimeout(resolve, 2));
    await stop(robin.program, "SIGKILL");
    assert.equal(await sending, "cut off");
    await robin.start();
    await until("the news", async () => (await robin("keys")).notices.join().includes("has now reached the desks"));
    const filed = await fetch(`${robin.api}/api/conversations/${id}/documents/${replies + 1}`, { headers });
    assert(body.equals(Buffer.from(await filed.arrayBuffer())), "the desks have other bytes");
    assert.equal((await robin(`conversations/${id}`)).length, replies + 2);
  });
  assert.deepEqual(stage.complaints, []);
});
