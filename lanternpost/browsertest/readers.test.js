// A source chooses a journalist in a sealed newsroom, with the page that needs only a link. It comes back in the other
// browser after that journalist has left.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import test from "node:test";
import { openWithATeam } from "./programs.js";
import { timeout } from "./stage.js";
import { Browser } from "./visitor.js";
import { WebStage, until } from "./web.js";

test("a source chooses who reads, and is told when they have left", { timeout }, async (t) => {
  const stage = new WebStage();
  t.after(() => stage.close());
  const { robin, ines } = await openWithATeam(stage);
  const site = await stage.publish("site");

  const phone = await (await Browser.launch(stage, "chromium")).open(site.link);
  const codename = await phone.begin(() => {});
  await phone.see("cannot read them, or answer as an editor");
  assert.deepEqual((await phone.all(".teams label")).map((name) => name.trim()), ["All the editors", "Inés <b>Harbours</b>"]);
  await phone.audit("teams");
  await phone.page.$eval(".teams label:last-of-type", (label) => label.click());
  await phone.write("The harbour contract was rigged.");
  await phone.see("Encrypted for Inés <b>Harbours</b> to read.");
  writeFileSync(stage.file("harbour.txt"), "the contract");
  await phone.choose(stage.file("harbour.txt"));
  await phone.press("Send it as it is");
  await phone.see("Received in full");

  const [{ id }] = await until("her inbox", async () => (await ines("conversations")).conversations?.length && (await ines("conversations")).conversations);
  await until("the tip and the name", async () => /was rigged[^]*harbour\.txt/.test(JSON.stringify(await ines(`conversations/${id}`))));
  assert.doesNotMatch(JSON.stringify(await robin("conversations")), /harbour/);
  await ines(`conversations/${id}/messages`, { id: "1", text: "Who signed it?" });
  await phone.see("Who signed it?");
  assert.deepEqual(await phone.all("#items .notice"), []);

  await robin("keys/remove", { name: "ines" });
  await phone.see("spare key alone");
  await phone.see("Who signed it?");
  await phone.audit("spare-key");

  const laptop = await (await Browser.launch(stage, "firefox")).open(site.link);
  await laptop.press("I already have a codename");
  await laptop.fill("#codename", codename);
  await laptop.press("Bring it back");
  await laptop.see("Connect through this browser?");
  await laptop.press("Continue");
  await laptop.see("no longer has this conversation");
  await laptop.see("harbour.txt");
  assert(!(await laptop.text()).includes("Who signed it?"), "a former editor's reply is shown unasked");
  await laptop.page.$eval("#items .notice summary", (summary) => summary.click());
  await laptop.see("Who signed it?");
  await laptop.audit("former");
  assert.deepEqual(stage.complaints, []);
});

test("only sending chooses who reads", { timeout }, async (t) => {
  const stage = new WebStage();
  t.after(() => stage.close());
  const { robin, ines } = await openWithATeam(stage);
  await robin("keys/team", { name: "Inés <b>Harbours</b>", members: [] });
  const site = await stage.publish("site");
  const tick = (visitor) => visitor.page.$eval(".teams label:last-of-type", (label) => label.click());

  // The first team is made while the page is open.
  const laptop = await (await Browser.launch(stage, "chromium")).open(site.link);
  const codename = await laptop.begin(() => {});
  await laptop.see("Encrypted for all the editors to read.");
  await robin("keys/team", { name: "Courts", members: ["ines"] });
  await laptop.see("Courts");
  await laptop.fill("#text", "The second message.");
  await laptop.press("Send");
  await laptop.see("Nothing was sent.");
  assert.deepEqual(await laptop.all(".teams input:checked"), []);

  // Enter on a team does nothing, and a team that has ended takes nothing.
  await tick(laptop);
  await laptop.page.focus(".teams input:checked");
  await laptop.page.keyboard.press("Enter");
  await robin("keys/team", { name: "Courts", members: [] });
  await laptop.see("Encrypted for all the editors to read.");
  await robin("keys/team", { name: "Harbours", members: ["ines"] });
  await laptop.see("Harbours");
  await laptop.press("Send");
  await laptop.see("no such team");
  await laptop.press("Send");
  await laptop.see("Nothing was sent.");

  // Another device settles the team, and what is ticked here does not go with Reconnect.
  await laptop.page.$eval(".teams label", (label) => label.click());
  const phone = await (await Browser.launch(stage, "firefox")).open(site.link);
  await phone.press("I already have a codename");
  await phone.fill("#codename", codename);
  await phone.press("Bring it back");
  await phone.see("Connect through this browser?");
  await phone.press("Continue");
  await phone.see("Who is to read this?");
  await tick(phone);
  await phone.write("The first message.");
  await phone.see("Saved by the newsroom");
  await laptop.see("This session has ended");
  await laptop.press("Reconnect");
  await laptop.see("Encrypted for Harbours to read.");
  await laptop.press("Send");
  const [{ id }] = await until("her inbox", async () => (await ines("conversations")).conversations?.length && (await ines("conversations")).conversations);
  await until("both messages", async () => /first message[^]*second message/.test(JSON.stringify((await ines(`conversations/${id}`)).entries)));
  assert.doesNotMatch(JSON.stringify(await robin("conversations")), new RegExp(id));
  assert.deepEqual(stage.complaints, []);
});

test("a source with no history is asked for the same readers as before", { timeout }, async (t) => {
  const stage = new WebStage();
  t.after(() => stage.close());
  const { ines } = await openWithATeam(stage);
  const site = await stage.publish("site");
  const tick = (visitor, label) => visitor.page.$eval(label, (found) => found.click());

  const phone = await (await Browser.launch(stage, "chromium")).open(site.link);
  const codename = await phone.begin(() => {});
  await phone.see("Who is to read this?");
  await tick(phone, ".teams label:last-of-type");
  await phone.write("The first message.");
  await phone.see("Saved by the newsroom");
  await phone.page.$$eval("details", (all) => all.forEach((one) => (one.open = true)));
  await phone.press("Bring back no history…");
  await phone.see("Your codename can be made");
  await phone.press("Bring back no history");
  await phone.see("Your codename brings back no history");

  const laptop = await (await Browser.launch(stage, "firefox")).open(site.link);
  await laptop.press("I already have a codename");
  await laptop.fill("#codename", codename);
  await laptop.press("Bring it back");
  await laptop.see("Connect through this browser?");
  await laptop.press("Continue");
  await laptop.see("cannot tell whom you wrote to before");
  await tick(laptop, ".teams label");
  await laptop.fill("#text", "The second message.");
  await laptop.press("Send");
  await laptop.see("Choose the same readers as before.");
  assert.doesNotMatch(await laptop.text(), /new codename/);
  await tick(laptop, ".teams label:last-of-type");
  await laptop.press("Send");
  const [{ id }] = (await ines("conversations")).conversations;
  await until("both messages", async () => /first message[^]*second message/.test(JSON.stringify((await ines(`conversations/${id}`)).entries)));
  assert.deepEqual(stage.complaints, []);
});
