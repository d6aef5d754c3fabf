// Whatever a source has chosen or typed arrives, still waits, or is named as not sent.
import assert from "node:assert/strict";
import { mkdirSync, renameSync, writeFileSync } from "node:fs";
import path from "node:path";
import test from "node:test";
import { timeout } from "./stage.js";
import { Browser } from "./visitor.js";
import { WebStage, until } from "./web.js";

test("nothing that a source has chosen is dropped without a word", { timeout }, async (t) => {
  const stage = new WebStage();
  t.after(() => stage.close());
  await stage.open(["--relays=1", "--loss=0", "--mix-delay=20ms", "--link-delay=1ms"]);
  const site = await stage.publish("site");
  const browser = await Browser.launch(stage, "chromium");
  const program = await stage.start("lanternpost", ["--dir=program", "--network=net/network.toml", stage.address], /http:\S+\n/);
  const write = (name, content = name) => {
    mkdirSync(path.dirname(stage.file(name)), { recursive: true });
    writeFileSync(stage.file(name), content);
    return stage.file(name);
  };

  let tab, codename;
  const add = async (field, file) => (await tab.field(field)).uploadFile(file);
  const held = () => tab.page.evaluate(() => [document.querySelector("#text").value, ...[...document.querySelector("#file").files].map(({ name }) => name)]);
  for (const [host, link] of [["the program", program.match[0].trim()], ["the page", site.link]]) {
    tab = await browser.open(link);
    codename = await tab.begin(() => {});

    await t.test(`${host} keeps the documents that were added before`, async () => {
      const one = write("one.txt");
      for (const file of [one, write("two.txt"), one, write("other/one.txt")]) await add("#file", file);
      for (const folder of ["a", "b"]) {
        await add("#folder", path.dirname(write(`${folder}/in.txt`)));
        await until("the folder's name", async () => (await tab.all("#chosen bdi")).includes(folder), 5000);
      }
      await tab.press("Send");
      await tab.see("Check these files");
      const paths = await tab.page.$$eval(".files > li > bdi", (all) => all.map((name) => name.textContent));
      await tab.press("Do not send them");
      await tab.field("#items");
      assert.deepEqual(paths, ["a/in.txt", "b/in.txt", "one.txt", "one.txt", "two.txt"]);
    });

    await t.test(`${host} refuses a file that was moved after it was chosen, and keeps the message`, async () => {
      await tab.fill("#text", "Here it is.");
      await add("#file", write("report.txt", "x".repeat(600_000)));
      renameSync(stage.file("report.txt"), stage.file("moved.txt"));
      await tab.press("Send");
      await tab.see("report.txt has changed since it was checked, or cannot be read", 10_000);
      assert.equal((await held())[0], "Here it is.");
    });
  }

  await t.test("a file that is rewritten during its review is refused in the same words", async () => {
    await tab.choose(write("long.txt", "x".repeat(600_000)));
    write("long.txt");
    await tab.press("Send it as it is");
    await tab.see("long.txt has changed since it was checked, or cannot be read", 10_000);
    await tab.press("Do not send it");
    await tab.field("#items");
  });

  await t.test("a draft and its file outlast another screen and a second tab", async () => {
    await tab.write("A tip.");
    const id = await stage.editor.find("A tip.");
    for (let i = 0; i < 16; i++) await Promise.all(Array.from({ length: 20 }, () => stage.editor.reply(id, "Go on.")));
    await tab.see("Some older messages are left out");
    const [omitted, items] = await tab.page.$$eval("#omitted, #items", (parts) => parts.map((part) => part.getBoundingClientRect().top));
    assert(omitted < items, "older messages are said to be left out below the newest");
    await tab.fill("#text", "A draft.");
    await add("#file", write("memo.txt"));
    await tab.press("Show the whole conversation");
    await tab.see("Go back");
    assert(await tab.asksBeforeClosing());
    const second = await browser.open(site.link);
    await second.press("Use it here");
    await second.see("Welcome back");
    await second.page.close();
    await tab.see("open in another tab");
    assert(await tab.asksBeforeClosing());
    await tab.press("Use it here");
    await tab.unlock(codename);
    assert.deepEqual(await held(), ["A draft.", "memo.txt"]);
    await tab.press("Leave these out");
    await tab.write("A draft.");
  });

  async function yieldToAnotherTab() {
    const second = await browser.open(site.link);
    await second.press("Use it here");
    await second.see("Welcome back");
    await second.page.close();
    await tab.press("Use it here");
    await tab.unlock(codename);
  }

  await t.test("a message and its document outlast a second tab during their review, and do not come back once sent", async () => {
    await tab.fill("#text", "My long story.");
    await tab.choose(write("memo.txt"));
    await yieldToAnotherTab();
    assert.deepEqual(await held(), ["My long story.", "memo.txt"]);
    await tab.press("Send");
    await tab.press("Send it as it is");
    await tab.see("Received in full");
    assert.deepEqual(await held(), [""]);
  });

  await t.test("only the files that still wait are chosen again after a second tab", async () => {
    for (const name of ["b.txt", "a.txt", "other/b.txt", "c.txt"]) await add("#file", write(name));
    await tab.press("Send");
    await tab.press("Decide on each file");
    await tab.see("Document 1 of 4");
    await tab.press("Send it as it is");
    await tab.see("Document 2 of 4");
    await tab.press("Do not send it");
    await tab.see("Document 3 of 4");
    await yieldToAnotherTab();
    const chosen = await tab.page.$eval("#file", ({ files }) => Promise.all([...files].map((file) => file.text())));
    await tab.press("Leave these out");
    await tab.write("That is all.");
    assert.deepEqual(chosen, ["other/b.txt", "c.txt"]);
  });

  await t.test("a thread opens at the first reply since the source wrote", async () => {
    const id = await stage.editor.find("A tip.");
    for (const word of ["First.", "Second.", "Third."]) await stage.editor.reply(id, `${word} ${"And more words. ".repeat(60)}`);
    await tab.see("Third.");
    assert.match((await tab.all(".mine .state")).at(-1), /Saved by the newsroom/);
    await tab.press("Español");
    await tab.field("html[lang=es] #items");
    const top = await tab.page.$eval("#items > li:nth-last-of-type(3)", (reply) => reply.getBoundingClientRect().top - reply.closest(".scroll").getBoundingClientRect().top);
    await tab.press("English");
    assert(top >= 0 && top < 30, `it begins ${top} pixels down`);
  });

  await t.test("a choice that is not confirmed is named at a closing, a lock and an erasure", async () => {
    const desk = stage.children.find((child) => child.spawnfile.endsWith("lanternpost-desk"));
    desk.kill("SIGSTOP");
    try {
      await tab.press("Void my codename…");
      await tab.press("Void my codename");
      await tab.see("Stop trying");
      assert(await tab.asksBeforeClosing());
      await tab.press("Stop trying");
      await tab.see("not void yet");
      assert(await tab.asksBeforeClosing());
      await tab.press("Lock");
      await tab.see("goes only when you open the conversation here again", 10_000);
      await tab.press("Erase from this browser");
      await tab.see("return with it, and choose again", 10_000);
    } finally {
      desk.kill("SIGCONT");
    }
  });

  await t.test("Firefox, which reads a changed file without complaint, sends only what was chosen and checked", async () => {
    tab = await (await Browser.launch(stage, "firefox")).open(site.link);
    await tab.begin(() => {});
    await add("#file", write("grown.txt", "x".repeat(1000)));
    await tab.page.$eval("#file", ({ files }) => files[0].size);
    write("grown.txt", "y".repeat(1001));
    await tab.press("Send");
    await tab.see("grown.txt has changed since it was checked", 20_000);
    for (const after of ["y".repeat(600_000), "x".repeat(600_001)]) {
      await tab.choose(write("long.txt", "x".repeat(600_000)));
      write("long.txt", after);
      await tab.press("Send it as it is");
      await tab.see("has changed since it was checked", 20_000);
      await tab.press("Do not send it");
      await tab.field("#items");
    }
    assert.doesNotMatch(await tab.text(), /Received in full/);
  });

  await t.test("no page had an error", () => assert.deepEqual(stage.complaints, []));
});
