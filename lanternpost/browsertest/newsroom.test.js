// Editors in Chromium, at three desks that serve HTTPS and share a bucket. Each scene is about a screen
// that must tell the truth when people come and go, and when something fails.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import path from "node:path";
import test from "node:test";
import { ownAddress } from "./loopback.js";
import { Stage, stop, timeout, totp } from "./stage.js";
import { until } from "./web.js";

const press = (page, name) => page.getByRole("button", { name, exact: true }).click();
const submit = (page, name) => Promise.all([page.waitForEvent("load"), press(page, name)]);
const follow = (page, name) => page.getByRole("link", { name }).first().click();
const see = (page, text) => page.getByText(text).first().waitFor();
const passphrase = "a long passphrase for a test";

class Newsroom extends Stage {
  file = (name) => path.join(this.dir, name);

  // The bucket keeps its objects in a file, so that it can be stopped.
  async startBucket() {
    const flags = ["-backend=bolt", "-bolt.db=bucket.db", "-autobucket", `-host=${this.bucketAddress}`];
    this.bucket = spawn(this.file("gofakes3"), flags, { cwd: this.dir, stdio: "ignore" });
    this.children.push(this.bucket);
    await until("the bucket", () => fetch(`http://${this.bucketAddress}/`).catch(() => null));
  }

  async openNewsroom(network) {
    execFileSync("go", ["build", "-o", this.file("gofakes3"), "github.com/johannesboyne/gofakes3/cmd/gofakes3"], { cwd: new URL(".", import.meta.url) });
    this.bucketAddress = ownAddress();
    await this.startBucket();
    this.lab = await this.start("wick-lab", ["up", "--dir=net", "--intake=3", ...network], /address +(wick1\w+)\n/);
    this.address = this.lab.match[1];
    writeFileSync(this.file("credentials"), "access\nsecret\n");
    this.urls = [];
    for (const i of [0, 1, 2]) {
      const listen = ownAddress();
      this.urls.push(`https://${listen}`);
      writeFileSync(this.file(`desk${i}.toml`), `intake = "net/intake-${i}.toml"
        listen = "${listen}"
        certificate = "desk.pem"
        certificate_key = "desk.key"
        [bucket]
        url = "http://${this.bucketAddress}/tips"
        region = "here"
        credentials = "credentials"
        [[mirror]]
        url = "http://${this.bucketAddress}/mirror"
        region = "here"
        credentials = "credentials"\n`);
    }
    this.run("lanternpost-desk", "certificate", "desk0.toml");
    this.desks = await Promise.all([0, 1, 2].map((i) => this.start("lanternpost-desk", ["run", `desk${i}.toml`], /the desk is open/)));
  }

  // tip starts a source in a terminal, and has it write.
  async tip(computer, text) {
    const source = await this.start("lanternpost", [`--dir=${computer}`, "chat", "--network=net/network.toml"], /address/i);
    source.stdin.write(`${this.address}\n\n`);
    const [, codename] = await until("a codename", () => source.output.match(/^ {4}((?:[a-z-]+ ){6}[a-z-]+)$/m));
    source.stdin.write(`\n${codename}\n${text}\n`);
    return source;
  }
}

async function join(page, link, digits = "0123456789") {
  await page.goto(link);
  await page.locator("#passphrase").fill(passphrase);
  await page.locator("#code").fill(totp(await page.locator("#secret").innerText()).replace(/\d/g, (digit) => digits[digit]));
  await submit(page, "Set up my account");
  return page;
}

test("three desks, over HTTPS, with a bucket", { timeout }, async (t) => {
  const stage = new Newsroom();
  t.after(() => stage.close());
  await stage.open({ loss: "0" });
  const [first, second, third] = stage.urls;
  const invite = (desk, ...args) => stage.run("lanternpost-desk", "invite", `desk${desk}.toml`, ...args);
  const browser = () => stage.page({ ignoreHTTPSErrors: true });
  const robin = await join(await browser(), invite(0, "robin", "--admin"));
  const ines = await join(await browser(), invite(1, "ines"), "٠١٢٣٤٥٦٧٨٩");

  async function change(name, button) {
    await robin.goto(`${first}/people`);
    await robin.getByText(`Change… ${name}`).click();
    await submit(robin, button);
  }

  // Each scene needs those before it, so the first failure ends the play.
  let going = true;
  const scene = (name, play) =>
    t.test(name, { skip: !going }, async () => {
      going = false;
      await play();
      going = true;
    });
  let source, phone, harbour, airport;
  const pathOf = async (text) => robin.getByRole("link", { name: text }).getAttribute("href");

  await scene("the inbox shows a new tip, or says that it stands still", async () => {
    source = await stage.tip("laptop", "The harbour contract");
    harbour = await pathOf("harbour");
    const [cookie] = await robin.context().cookies();
    assert(cookie.secure && cookie.httpOnly);

    const tick = robin.locator("#rows input");
    await tick.check();
    phone = await stage.tip("phone", "The airport contract");
    await see(robin, "The list has changed");
    assert.equal(await robin.locator("#rows a").count(), 1);
    await stage.audit(robin, "newsroom-paused");
    await tick.uncheck();
    await robin.mouse.move(0, 0);
    airport = await pathOf("airport");
    assert(await robin.locator("#paused").isHidden());
  });

  await scene("a reply from any desk arrives, and no page lends itself to the browser's services", async () => {
    for (const [i, desk] of stage.urls.entries()) {
      await ines.goto(desk + harbour + (i ? "" : "?from=0"));
      const box = ines.getByLabel("Reply to the source");
      await box.fill(`شكرا ${i}`);
      assert.deepEqual(await box.evaluate((box) => [getComputedStyle(box).direction, box.spellcheck, box.translate]), ["rtl", false, false]);
      await press(ines, "Send");
      await until("the reply", () => source.output.includes(`شكرا ${i}`));
      await ines.waitForURL(desk + harbour);
    }
  });

  await scene("on a small phone a draft hides no thread, and the browser asks before it is lost", async () => {
    const tab = await ines.context().newPage();
    await tab.setViewportSize({ width: 320, height: 480 });
    const asked = [];
    tab.on("dialog", (question) => question.dismiss().then(() => asked.push(question.type())));
    await tab.goto(second + harbour);
    const box = tab.getByLabel("Reply to the source");
    await box.fill("\n".repeat(20));
    await press(tab, "Send");
    await tab.locator("#compose").getByRole("alert").waitFor();
    assert((await tab.locator(".scroll").boundingBox()).height >= 140, "the thread cannot be read");

    await box.fill("Half a thought");
    await follow(tab, "Conversations");
    await tab.locator(`a[href="${harbour}"]`).click();
    await until("the draft", async () => (await box.inputValue()) === "Half a thought");
    assert.deepEqual(asked, []);
    await tab.getByRole("button", { name: "Sign out" }).click({ noWaitAfter: true });
    await until("a question before signing out", () => asked.length === 1);
    await tab.close({ runBeforeUnload: true });
    await until("a question before closing", () => asked.length === 2);
    await tab.close();
  });

  await scene("what is copied from a marked text has no marks", async () => {
    await ines.getByLabel("Note for editors").fill("post\u200b\u200c\u200bponed");
    await press(ines, "Add note");
    await see(ines, "It came with 3 invisible marks");
    const copied = await ines.locator(".note .text").evaluate((text) => {
      getSelection().selectAllChildren(text);
      return getSelection().toString();
    });
    assert.equal(copied.trim(), "postponed");
    await stage.audit(ines, "newsroom-marks");
  });

  await scene("a download that cannot be had says so, and saves nothing", async () => {
    writeFileSync(stage.file("ledger.csv"), "48,000\n".repeat(1000));
    source.stdin.write("/send ledger.csv\nyes\n");
    await see(ines, "Verified");
    const [download] = await Promise.all([ines.waitForEvent("download"), follow(ines, "Download")]);
    assert.equal(readFileSync(await download.path(), "utf8"), "48,000\n".repeat(1000));

    await stop(stage.bucket, "SIGKILL");
    await follow(ines, "Download");
    await see(ines, "The place where documents are kept is down");
    await stage.startBucket();
    await follow(ines, "Back to the conversation");

    const cookies = await ines.context().cookies();
    await ines.context().clearCookies();
    await follow(ines, "Download");
    await ines.getByRole("heading", { name: "Sign in" }).waitFor();
    await ines.context().addCookies(cookies);
  });

  await scene("two editors' changes to different things both hold", async () => {
    await Promise.all([robin.goto(first + airport), ines.goto(third + airport)]);
    await robin.getByLabel("Assigned to").selectOption("ines");
    await ines.getByLabel("Labels").fill("я".repeat(33));
    assert.match(await ines.getByLabel("Labels").evaluate((box) => box.validationMessage), /too long/);
    for (const label of ["urgent", "Urgent", "transport and roads", "check with legal", "second source needed"]) {
      await ines.getByLabel("Labels").fill(label);
      await press(ines, "Add");
      await ines.waitForFunction(() => document.querySelector("#label").value === "");
    }
    await Promise.all([robin.waitForResponse((answer) => answer.url().includes("/file") && answer.ok()), press(robin, "Assign")]);
    await robin.locator("#assigning[data-live]").waitFor();
    await robin.locator("#labels button").nth(3).waitFor();
    assert.equal(await robin.getByLabel("Assigned to").inputValue(), "ines");
    assert.equal(await robin.locator("#labels button").count(), 4);

    await robin.goto(first);
    await robin.setViewportSize({ width: 1000, height: 800 });
    const row = robin.getByRole("link", { name: "assigned to ines" });
    assert((await row.locator(".gist").boundingBox()).width > 120, "the labels hide the preview");
  });

  await scene("a removed editor strands nothing, and leaves nothing in a tab", async () => {
    await ines.goto(second + harbour);
    await ines.getByText("Visible to all editors").click();
    await submit(ines, "Restrict");
    const otherTab = await ines.context().newPage();
    for (const tab of [ines, otherTab]) {
      await tab.goto(second + airport);
      await tab.getByLabel("Reply to the source").fill("Her draft");
    }
    await change("ines", "Remove ines");
    await robin.goto(third);
    await robin.getByRole("link", { name: "Unassigned 1" }).waitFor();

    await Promise.all([otherTab.waitForEvent("load"), join(ines, invite(1, "ines"))]); // another person of that name
    await ines.goto(second + airport);
    for (const tab of [ines, otherTab]) assert.equal(await tab.getByLabel("Reply to the source").inputValue(), "");
    await otherTab.close();
    assert.equal((await ines.goto(second + harbour)).status(), 404);

    await follow(robin, "Choose who takes over");
    await robin.getByLabel("Hand over 1 conversation of ines to").selectOption("robin");
    await stage.audit(robin, "newsroom-stranded");
    await submit(robin, "Hand over");
    await robin.goto(first + harbour);
    await see(robin, "Note by ines (removed)");
  });

  await scene("a voided codename leaves the page, its nickname and its draft where they were", async () => {
    await robin.goto(first + airport);
    const nickname = await robin.locator("h1").innerText();
    const box = robin.getByLabel("Reply to the source");
    await box.fill("Too late");
    phone.stdin.write("/void\nyes\n");
    await see(robin, "The source has voided the codename");
    assert.deepEqual([await robin.locator("h1").innerText(), await box.inputValue()], [nickname, "Too late"]);
    await box.fill("");
  });

  await scene("an invitation keeps a role, and can be cancelled", async () => {
    await change("ines", "Make an administrator");
    const links = [];
    for (const name of ["ines", "sam"]) {
      await robin.getByLabel("Name").fill(name);
      await submit(robin, "Make an invitation");
      links.push(await robin.locator("#invitation").innerText());
    }
    await stage.audit(robin, "newsroom-invitations");
    await submit(robin, "Cancel the invitation of sam");
    await ines.goto(links[1].replace(first, third));
    await see(ines, "used or cancelled");
    await join(ines, links[0].replace(first, third));
    await ines.getByRole("link", { name: "Audit log" }).waitFor();
  });

  await scene("with a desk dead, a double click deletes once, and the log has each outcome", async () => {
    await stop(stage.desks[0], "SIGKILL");
    await robin.goto(second + harbour);
    await follow(robin, "Delete this document…");
    await robin.getByRole("button", { name: "Delete for good" }).dblclick();
    await see(robin, "A document was here");
    await press(robin, "Delete…");
    await follow(robin, "Keep");
    await robin.waitForURL(second + harbour);
    await robin.goto(second);
    await robin.getByRole("link", { name: "With documents 0" }).waitFor();

    await follow(robin, "Audit log");
    await stage.audit(robin, "newsroom-audit");
    const outcomes = async (action) => {
      await robin.getByLabel("Action").fill(action);
      await submit(robin, "Filter");
      return robin.locator(".audit .badge").allInnerTexts();
    };
    assert.deepEqual(await outcomes("deleted"), ["Done"]);
    assert.deepEqual(await outcomes("downloaded"), ["Not done", "Done"]);
  });

  const own = (complaint) => stage.urls.some((desk) => complaint.startsWith(desk + "/"));
  await t.test("every page was accessible, fitted its window, and kept to itself", () => assert.deepEqual(stage.complaints.filter((c) => !own(c)), []));
});
