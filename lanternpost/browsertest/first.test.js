// A source's first minute, on a phone, with the page that needs only a link.
import assert from "node:assert/strict";
import { mkdirSync, writeFileSync } from "node:fs";
import path from "node:path";
import test from "node:test";
import { openSealed } from "./programs.js";
import { stop, timeout } from "./stage.js";
import { Browser } from "./visitor.js";
import { WebStage, until } from "./web.js";

const greeting = "Tell us what you know. An editor reads every tip, and we answer within two days. We never publish anything without talking to you first.";

// wordsBefore returns those that are drawn up to the end of an element, but for the bar and the newsroom's own.
function wordsBefore(last) {
  const walker = document.createTreeWalker(document.querySelector("main"), NodeFilter.SHOW_TEXT);
  const words = [];
  while (walker.nextNode()) {
    const { parentElement: parent, data } = walker.currentNode;
    if (last.compareDocumentPosition(parent) === Node.DOCUMENT_POSITION_FOLLOWING) break;
    const isFolded = parent.matches("details:not([open])");
    if (parent.checkVisibility() && !isFolded && !parent.closest(".sr-only, .greeting, .teams bdi")) words.push(...(data.match(/\S*\p{L}\S*/gu) ?? []));
  }
  return words;
}

test("a source's first minute", { timeout }, async (t) => {
  const stage = new WebStage();
  t.after(() => stage.close());
  const { robin } = await openSealed(stage, { masthead: `words.en = "${greeting}"\n` });
  const site = await stage.publish("site");
  const browser = await Browser.launch(stage, "chromium");
  const tab = await browser.open(site.link);
  const { page } = tab;
  const resize = (width, height) => page.setViewport({ width, height, deviceScaleFactor: 2, isMobile: true, hasTouch: true });
  const picture = (name) => process.env.SCREENSHOTS && page.screenshot({ path: path.join(process.env.SCREENSHOTS, `first-${name}.png`) });
  const startsInSight = (selector) =>
    page.$eval(selector, (element) => {
      const { x, y, width } = element.getBoundingClientRect();
      return element.contains(document.elementFromPoint(x + width / 2, y + 4));
    });
  await resize(390, 720);

  await t.test("a reload says that it has discarded the codename", async () => {
    await tab.press("Begin a conversation");
    await tab.see("This is your codename");
    await page.reload();
    await tab.see("Throw away the codename that you were given");
    assert(await tab.isInSight("button.primary"));
    await picture("reloaded");
    await page.reload();
    await tab.see("Begin a conversation");
    assert.doesNotMatch(await tab.text(), /Throw away/);
  });

  let codename;
  await t.test("130 words lead to Send, and each button is in view, with teams that come meanwhile too", async () => {
    const words = [];
    async function read(screen, last) {
      assert(await tab.isInSight(last), `${last} is out of sight on ${screen}`);
      words.push(...(await page.$eval(last, wordsBefore)));
      await picture(screen);
      await tab.audit(`first-${screen}`);
    }
    await read("1-welcome", "button.primary");
    await tab.press("Begin a conversation");
    await tab.see("This is your codename");
    codename = (await tab.all(".words li")).join(" ");
    await read("2-codename", "a.primary");
    await tab.press("I have noted it");
    await tab.fill("#codename", codename);
    await read("3-check", "button.primary");
    await tab.press("Continue");
    await tab.field("[data-wait]");
    words.push(...(await page.$eval("main .card", wordsBefore)));
    await picture("4-connecting");
    await tab.see("Encrypted for all the editors to read.");
    await tab.see("Connected to the newsroom");
    await picture("5-conversation");
    assert(await tab.isInSight("#compose .primary"));

    await tab.fill("#text", "The harbour contract was rigged.");
    for (const name of ["Investigations and public money", "Harbours, shipping, customs and the coastguard", "Sport"]) await robin("keys/team", { name, members: ["robin"] });
    await tab.see("Sport");
    assert(await tab.isInSight(".teams label:last-of-type"), "the last team is out of sight");
    await read("6-teams", "#compose .primary");
    t.diagnostic(`${words.length} words: ${words.join(" ")}`);
    assert(words.length <= 130, `${words.length} words: ${words.join(" ")}`);
    assert.match(words.join(" "), /Never use a work device.*keep it secret.*Who is to read/);
    assert.doesNotMatch(words.join(" ").replace(codename, ""), /proxy|pacing|sealed|internet address/i);
  });

  await t.test("with teams and no script, Send is in view in the program's page", async () => {
    const program = await stage.start("lanternpost", ["--dir=plain", "--network=net/network.toml", stage.address], /http:\S+\n/);
    const plain = await browser.driver.newPage();
    await plain.setJavaScriptEnabled(false);
    await plain.setViewport({ width: 390, height: 720 });
    await plain.goto(program.match[0].trim());
    const follow = (control) => Promise.all([plain.waitForNavigation(), plain.$eval(control, (element) => element.click())]);
    await follow("main button.primary");
    const words = await plain.$$eval(".words li", (items) => items.map((item) => item.innerText).join(" "));
    await follow("a.primary");
    await plain.type("#codename", words);
    await follow("main button.primary");
    await until("the teams", () => plain.$(".teams").catch(() => null));
    assert((await plain.$eval("#compose .primary", (send) => send.getBoundingClientRect().bottom)) <= 720);
    await plain.close();
    await stop(program, "SIGTERM");
  });

  await t.test("a refused Send, its reason and its message are in view", async () => {
    await tab.press("Send");
    await tab.see("Nothing was sent. Choose who is to read");
    await tab.field(".greeting");
    await picture("7-refused");
    for (const part of ["#problem", "#text", "#compose .primary"]) assert(await tab.isInSight(part), part);
    await resize(360, 640);
    assert(await startsInSight(".greeting"));
    await resize(390, 720);
    await page.$eval(".teams label", (label) => label.click());
    await tab.write("The harbour contract was rigged.");
  });

  await t.test("a reply opens at its start, and is noticed wherever the thread is scrolled", async () => {
    const { id } = await until("the tip", async () => (await robin("conversations")).conversations?.[0]);
    const reply = (text) => robin(`conversations/${id}/messages`, { id: text.slice(0, 9), text });
    const last = "#items > li:last-of-type";
    await reply("Thank you. " + "We have some questions about it. ".repeat(60));
    await tab.see("Thank you.");
    assert(await startsInSight(last));
    assert.doesNotMatch(await tab.text(), /New reply/);
    await picture("8-long-reply");

    await reply("Who signed it? " + "It matters a good deal. ".repeat(60));
    await tab.see("New reply");
    assert(await tab.isInSight("#new-reply"));
    assert(await startsInSight("#items > li:nth-last-of-type(2)"), "the reader has lost the place");
    await picture("9-new-reply");
    await tab.press("New reply");
    assert(await startsInSight(last));
    assert.doesNotMatch(await tab.text(), /New reply/);

    await page.evaluate(() => {
      document.querySelector(".scroll").scrollTop = 0;
      scrollTo(0, document.body.scrollHeight);
    });
    await reply("And when?");
    await tab.see("New reply");
    await tab.press("New reply");
    assert(await startsInSight(last));
  });

  await t.test("a draft and its files outlast Back, a lock and a second tab", async () => {
    mkdirSync(stage.file("papers"));
    writeFileSync(stage.file("papers", 'the "final" memo.txt'), "a memo");
    await (await tab.field("#folder")).uploadFile(stage.file("papers"));
    await tab.see("papers");
    assert(await tab.asksBeforeClosing());
    await tab.press("Leave these out");
    assert(!(await tab.asksBeforeClosing()));

    await tab.fill("#text", "Here is the memo.");
    await tab.choose(stage.file("papers", 'the "final" memo.txt'));
    await tab.see('the "final" memo.txt');
    await page.evaluate(() => history.back());
    await tab.see("The document was not sent.");
    await (await tab.field("#file")).uploadFile(stage.file("papers", 'the "final" memo.txt'));
    const held = () => page.evaluate(() => [document.querySelector("#text").value, document.querySelector("#file").files[0]?.name]);
    await tab.press("Lock");
    await tab.unlock(codename);
    assert.deepEqual(await held(), ["Here is the memo.", 'the "final" memo.txt']);
    await picture("10-chosen");

    const second = await browser.open(site.link);
    await second.press("Use it here");
    await second.see("Welcome back");
    await second.page.close();
    await tab.press("Use it here");
    await tab.unlock(codename);
    assert.deepEqual(await held(), ["Here is the memo.", 'the "final" memo.txt']);
  });

  await t.test("a codename that was voided elsewhere invites no writing", async () => {
    const other = await stage.start("lanternpost", ["--dir=other", "chat", "--network=net/network.toml", "--proxy=none", stage.address], /codename/i);
    other.stdin.end(`${codename}\n/void\nyes\n`);
    await until(() => `the voiding in:\n${other.output}`, () => other.exitCode === 0);
    await tab.press("Lock");
    await tab.unlock(codename);
    await tab.press("Leave these out");
    await tab.press("Reconnect");
    await tab.see("voided on another device, so nothing more can be sent");
    await picture("11-void");
    assert.doesNotMatch(await tab.text(), /^Send$|Add documents/m);
    assert.equal(await page.$eval("#text", (box) => box.checkVisibility() && box.value), "Here is the memo.");
  });

  await t.test("no page had an error", () => assert.deepEqual(stage.complaints, []));
});
