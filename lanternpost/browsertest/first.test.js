// A source's first minute, on a phone, with the page that needs only a link.
import assert from "node:assert/strict";
import { mkdirSync, writeFileSync } from "node:fs";
import path from "node:path";
import test from "node:test";
import { openSealed } from "./programs.js";
import { stop, timeout } from "./stage.js";
import { Browser } from "./visitor.js";
import { WebStage, until } from "./web.js";

const tip = "The harbour contract was rigged.";
const greeting = "Tell us what you know. An editor reads every tip, and we answer within two days. We never publish anything without talking to you first.";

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
  const find = (word) => until(`the tip with "${word}"`, async () => (await robin(`conversations?q=${word}`)).conversations?.[0]?.id);
  await resize(390, 720);

  const desk = stage.children.find((child) => child.spawnfile.endsWith("lanternpost-desk"));
  async function whileTheDeskHangs(work) {
    desk.kill("SIGSTOP");
    await work().finally(() => desk.kill("SIGCONT"));
  }

  await t.test("a reload says that it has discarded the codename", async () => {
    await tab.press("Begin a conversation");
    await tab.see("This is your codename");
    assert(await tab.isInSight("a.primary"));
    await page.reload();
    await tab.see("Throw away the codename that you were given");
    assert(await startsInSight(".notice"), "the warning begins out of sight");
    assert(await tab.isInSight("button.primary"));
    await picture("reloaded");
    await page.reload();
    await tab.see("Begin a conversation");
    assert.doesNotMatch(await tab.text(), /Throw away/);
  });

  await t.test("a second tab, or a reload while the newsroom is being reached, says so too, and locks nobody out", async () => {
    await tab.press("Begin a conversation");
    await tab.see("This is your codename");
    const second = await browser.open(site.link);
    await second.press("Use it here");
    await second.see("Begin a conversation");
    await second.page.close();
    await tab.press("Use it here");
    await tab.see("used in another tab, before your conversation began");

    await whileTheDeskHangs(async () => {
      await tab.press("Begin a conversation");
      await tab.typeCodenameBack();
      await tab.field("[data-wait]");
      assert(await tab.asksBeforeClosing());
      await page.reload();
      await tab.see("Throw away the codename that you were given");
    });
    await page.reload();
    await tab.see("Begin a conversation");
  });

  await t.test("the button that brings a conversation back is in view", async () => {
    await tab.press("I already have a codename");
    await tab.see("Bring your conversation back");
    await picture("return");
    const seen = [await tab.isInSight("h1"), await tab.isInSight("#main .primary")];
    await tab.press("Begin a new one instead");
    await tab.see("Begin a conversation");
    assert.deepEqual(seen, [true, true]);
  });

  await t.test("the advice names only what can be had from that page, and every fact is one tap away", async () => {
    const facts = {
      "What could give me away?": /employer[^]*Choose Private or Incognito[^]*no outside audit[^]*internet address/,
      "Could someone be watching": /constant pacing[^]*newsroom's own website[^]*--proxy socks5/,
      "Could someone force you": /Bring back no history/,
      "This page was served by": /Tor Browser, from torproject.org/,
    };
    for (const [summary, fact] of Object.entries(facts)) {
      const opened = await page.$$eval("main summary", (all, summary) => {
        const found = all.find((one) => one.innerText.startsWith(summary));
        found.click();
        const { innerText } = found.parentElement;
        found.click();
        return innerText;
      }, summary);
      assert.match(opened, fact);
    }
  });

  let codename;
  await t.test("130 words, and 40 on the codename's screens, lead to Send, and each button is in view, with a greeting and teams that come meanwhile", async () => {
    const words = [];
    const noting = [];
    async function read(screen, last, count = words) {
      assert(await tab.isInSight(last), `${last} is out of sight on ${screen}`);
      count.push(...(await tab.wordsUpTo(last)));
      await picture(screen);
      await tab.audit(`first-${screen}`);
    }
    await read("1-welcome", "button.primary");
    await whileTheDeskHangs(async () => {
      await tab.press("Begin a conversation");
      await tab.see("This is your codename");
      codename = (await tab.all(".words li")).join(" ");
      assert.doesNotMatch(await tab.text(), /Example Courier/);
      await read("1-codename", "a.primary", noting);
      await tab.press("I have noted it");
      await tab.fill("#codename", codename);
      await read("1-check", "button.primary", noting);
      await tab.press("Continue");
      await tab.field("[data-wait]");
      words.push(...(await tab.wordsUpTo("main .card")));
      assert(await tab.isInSight("main .card button"));
      await picture("2-connecting");
    });
    await tab.see("Encrypted for all the editors to read.");
    await tab.see("Connected to the newsroom");
    await picture("3-conversation");
    assert(await tab.isInSight("#compose .primary"));

    await tab.fill("#text", tip);
    for (const name of ["Investigations and public money", "Harbours, shipping, customs and the coastguard", "Sport"]) await robin("keys/team", { name, members: ["robin"] });
    await tab.see("Sport");
    assert(await tab.isInSight(".teams label:last-of-type"), "the last team is out of sight");
    await read("4-teams", "#compose .primary");
    t.diagnostic(`${words.length} words: ${words.join(" ")}`);
    assert(noting.length <= 40, `${noting.length} words for the codename: ${noting.join(" ")}`);
    assert(words.length <= 130, `${words.length} words: ${words.join(" ")}`);
    assert.match(words.join(" "), /Never use a work device.*secret codename.*talking to you first.*Who is to read.*Sport.*Leave out anything/);
    assert.doesNotMatch(words.join(" "), /proxy|pacing|sealed|internet address/i);
  });

  await t.test("the advice and Send are in view in every language", async () => {
    for (const [name, tag] of [["العربية", "ar"], ["Español", "es"], ["Français", "fr"], ["English", "en"]]) {
      await tab.press(name);
      await tab.field(`html[lang=${tag}] .greeting`);
      await picture(`4-teams-${tag}`);
      for (const part of ["#leave-out", "#compose .primary"]) assert(await tab.isInSight(part), `${part} in ${name}`);
    }
  });

  await t.test("a refused Send, its reason, its message and the advice are in view", async () => {
    await tab.press("Send");
    await tab.see("Nothing was sent. Choose who is to read");
    await tab.field(".greeting");
    await picture("5-refused");
    for (const part of ["#problem", "#leave-out", "#text", "#compose .primary"]) assert(await tab.isInSight(part), part);
    await resize(360, 640);
    assert(await startsInSight(".greeting"));
    await resize(390, 720);
  });

  await t.test("a first message is not called saved for an editor's words, and outlasts its tab", async () => {
    const { id } = await until("the empty conversation", async () => (await robin("conversations?view=silent")).conversations?.[0]);
    await robin(`conversations/${id}/messages`, { id: "hello", text: "Hello." });
    await tab.see("Hello.");
    await page.$eval(".teams label", (label) => label.click());
    await whileTheDeskHangs(async () => {
      await tab.press("Send");
      await tab.see("Still sending");
      assert.doesNotMatch(await tab.text(), /Saved by|has your message/);
      assert(await tab.asksBeforeClosing());
      await picture("6-sending");
      await page.reload();
    });
    await tab.unlock(codename);
    await tab.see(tip);
    await tab.see("Saved by the newsroom");
  });

  await t.test("with no script, the advice and Send are in view beside teams, and a long reply opens at its start", async () => {
    const program = await stage.start("lanternpost", ["--dir=plain", "--network=net/network.toml", stage.address], /http:\S+\n/);
    const plain = await browser.driver.newPage();
    await plain.setJavaScriptEnabled(false);
    await plain.setViewport({ width: 390, height: 720 });
    await plain.goto(program.match[0].trim());
    const follow = (control) => Promise.all([plain.waitForNavigation(), plain.$eval(control, (element) => element.click())]);
    const shot = (name) => process.env.SCREENSHOTS && plain.screenshot({ path: path.join(process.env.SCREENSHOTS, `first-plain-${name}.png`) });
    const fits = async (part) => assert((await plain.$eval(part, (element) => element.getBoundingClientRect().bottom)) <= 720, part);
    // The frame may reload at any moment.
    const inFrame = (text, look) => until(`"${text}" in the frame`, () => plain.frames()[1]?.evaluate(look, text).catch(() => null));
    const shows = (text) => document.body.innerText.includes(text);
    await follow("main button.primary");
    await fits("a.primary");
    const words = await plain.$$eval(".words li", (items) => items.map((item) => item.innerText).join(" "));
    await follow("a.primary");
    await plain.type("#codename", words);
    await follow("main button.primary");
    await until("the teams", () => plain.$(".teams").catch(() => null));
    await inFrame("Tell us", shows);
    await shot("1-teams");
    for (const part of ["#leave-out", "#compose .primary"]) await fits(part);

    await plain.$eval(".teams label", (label) => label.click());
    await plain.type("#text", "With no script.");
    await follow("#compose .primary");
    await inFrame("Saved by the newsroom", shows);
    await shot("2-sent");

    await robin(`conversations/${await find("script")}/messages`, { id: "long", text: "Thank you. " + "We have some questions about it. ".repeat(60) });
    const { hidden } = await inFrame("Thank you.", (text) => {
      const reply = document.querySelector("#items > li:last-child .text");
      if (document.readyState !== "complete" || !reply.innerText.startsWith(text)) return null;
      return { hidden: document.querySelector(".scroll").getBoundingClientRect().top - reply.getBoundingClientRect().top + reply.scrollTop };
    });
    await shot("3-long-reply");
    assert(hidden <= 0, `its first ${hidden} pixels are out of sight`);
    await plain.close();
    await stop(program, "SIGTERM");
  });

  await t.test("a reply opens at its start, and is noticed wherever the thread is scrolled", async () => {
    const id = await find("harbour");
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

  await t.test("the warning of a codename that another tab has displaced starts in sight", async () => {
    await tab.press("Lock");
    await tab.see("Welcome back");
    await tab.press("Erase from this browser");
    await tab.press("Begin a conversation");
    await tab.see("This is your codename");
    const second = await browser.open(site.link);
    await second.press("Use it here");
    await second.begin(() => {});
    await second.page.close();
    await tab.press("Use it here");
    await tab.see("does not open this conversation, throw it away");
    assert(await startsInSight(".notice"), "the warning begins out of sight");
    assert(await tab.isInSight("#main .primary"));
  });

  await t.test("no page had an error", () => assert.deepEqual(stage.complaints, []));
});
