// Two editors share a desk, in Chromium. The source talks in a terminal, the reminders go to a real
// SMTP server, and what is sealed is opened with the stock age program.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync, readdirSync, writeFileSync } from "node:fs";
import http from "node:http";
import path from "node:path";
import test from "node:test";
import { SMTPServer } from "smtp-server";
import { Stage, timeout, totp } from "./stage.js";

const press = (page, name) => page.getByRole("button", { name, exact: true }).click();
const follow = (page, name) => page.getByRole("link", { name }).first().click();
const see = (page, text) => page.getByText(text).first().waitFor();

// until waits for a condition. The test's own limit ends a wait that is in vain.
async function until(t, condition) {
  while (!(await condition())) {
    t.signal.throwIfAborted();
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
}

const tip = "Peña signed the invoices himself.";
const ledger = "2026-11-03, 48,000, consulting\n";

test("editors at work", { timeout }, async (t) => {
  const stage = new Stage();
  t.after(() => stage.close());
  const file = (name) => path.join(stage.dir, name);
  const shell = (command) => execFileSync("sh", ["-c", command], { cwd: stage.dir, encoding: "utf8", stdio: "pipe" });
  const mails = [];
  const hooks = [];

  // The mail server wants STARTTLS and a password. The webhook is broken.
  async function serveReminders() {
    writeFileSync(file("smtp.toml"), `intake = "net/intake-0.toml"\nlisten = "127.0.0.1:1"\ncertificate = "smtp.pem"\ncertificate_key = "smtp.key"\ndocuments = "none"\none_archive = true\n`);
    stage.run("lanternpost-desk", "certificate", "smtp.toml");
    writeFileSync(file("smtp.txt"), "desk\ntwo words\n");
    const smtp = new SMTPServer({
      cert: readFileSync(file("smtp.pem")),
      key: readFileSync(file("smtp.key")),
      disableReverseLookup: true,
      onAuth: ({ username, password }, { secure }, done) => (secure && password === "two words" ? done(null, { user: username }) : done(new Error("wrong"))),
      onData: async (stream, _, done) => {
        mails.push(Buffer.concat(await stream.toArray()).toString());
        done();
      },
    });
    const hook = http.createServer(async (request, response) => {
      hooks.push(Buffer.concat(await request.toArray()).toString());
      response.writeHead(410).end();
    });
    await Promise.all([once(smtp.listen(0, "127.0.0.1").unref(), "listening"), once(hook.listen(0, "127.0.0.1").unref(), "listening")]);
    return `[reminders]
      times = ["${new Date().toISOString().slice(11, 16)}"]
      webhook = "http://127.0.0.1:${hook.address().port}/s3cret"
      [reminders.mail]
      server = "127.0.0.1:${smtp.server.address().port}"
      from = "desk@example.org"
      to = ["editors@example.org"]
      credentials = "smtp.txt"
      ca = "smtp.pem"\n`;
  }

  function signMasthead() {
    const recipient = shell("age-keygen -o documents.key && age-keygen -y documents.key").trim();
    writeFileSync(file("masthead.toml"), `name = "The Example Courier"\nunsealed_messages = true\nno_spare_key = true\nrecipients = ["${recipient}"]\n`);
    stage.run("lanternpost-desk", "masthead", "masthead.toml", "net/service.key");
  }

  await stage.open({
    loss: "0",
    prepare() {
      signMasthead();
      return serveReminders();
    },
  });

  async function join(name, ...flags) {
    const page = await stage.page();
    await page.addInitScript(() => {
      window.notices = [];
      window.Notification = new Proxy(Notification, {
        construct(Real, words) {
          notices.push(words);
          return new Real(...words);
        },
      });
    });
    await page.goto(stage.run("lanternpost-desk", "invite", "desk.toml", name, ...flags));
    await page.locator("#passphrase").fill("a long passphrase for a test");
    await page.locator("#code").fill(totp(await page.locator("#secret").innerText()));
    const watching = page.waitForResponse("**/news");
    await press(page, "Set up my account");
    await watching;
    return page;
  }
  const robin = await join("robin", "--admin");
  const ines = await join("ines");
  const desk = robin.url();
  const titled = (page, title) => until(t, async () => (await page.title()).startsWith(title));

  // save downloads by a link, and then runs the command that the page gives beside it.
  async function save(page, part, link) {
    const [download] = await Promise.all([page.waitForEvent("download"), part.getByRole("link", { name: link }).click()]);
    await download.saveAs(file(download.suggestedFilename()));
    assert(!readFileSync(await download.path()).includes("Peña"), "it is not sealed");
    const command = await part.locator(".command").last().innerText();
    shell(command.replace("KEYFILE", "documents.key"));
    return file(command.match(/-o '?([^' ]+)/)[1]);
  }

  // Each scene needs those before it, so the first failure ends the play.
  let going = true;
  const scene = (name, play) =>
    t.test(name, { skip: !going }, async () => {
      going = false;
      await play();
      going = true;
    });
  let source, conversation;

  await scene("a new tip shows in the title, and in a notice that says nothing of it", async () => {
    await robin.context().grantPermissions(["notifications"]);
    source = await stage.start("lanternpost", ["--dir=laptop", "chat", "--network=net/network.toml"], /address/i);
    source.stdin.write(`${stage.address}\n\n`);
    const shown = /^ {4}((?:[a-z-]+ ){6}[a-z-]+)$/m;
    await until(t, () => shown.test(source.output));
    source.stdin.write(`\n${source.output.match(shown)[1]}\n${tip}\n`);

    await titled(robin, "(1) Inbox");
    await titled(ines, "(1) Inbox");
    const [title, { body }] = await robin.evaluate(() => notices[0]);
    assert.deepEqual([title, body], ["Lanternpost", "There is something new at the desk."]);
    assert.deepEqual(await ines.evaluate(() => notices), [], "she has not allowed them");
  });

  await scene("unread is each editor's own, and each sees when the other is answering", async () => {
    await follow(ines, "signed the invoices");
    await see(ines, tip);
    conversation = ines.url();
    await ines.goto(desk);
    await ines.getByRole("link", { name: "Unread 0" }).waitFor();
    await robin.reload();
    await robin.getByRole("link", { name: "Unread 1" }).waitFor();

    await Promise.all([robin.goto(conversation), ines.goto(conversation)]);
    await ines.getByLabel("Reply to the source").fill("Can you send them?");
    await see(robin, "ines is writing a reply.");
    await stage.audit(robin, "editors-answering");
    await press(ines, "Send");
    await robin.getByText("ines is writing").waitFor({ state: "hidden" });
  });

  await scene("a document and an export open with the stock age program", async () => {
    writeFileSync(file("sent.csv"), ledger);
    source.stdin.write("/send sent.csv\nyes\n");
    await see(ines, "Verified");
    await see(ines, "Not sealed: the servers can read messages");
    const document = await save(ines, ines.locator(".document"), "Download");
    assert.equal(readFileSync(document, "utf8"), ledger);
    const sealed = readFileSync(document.replace("opened-", "") + ".age");

    await ines.getByText("Export, sealed").click();
    const zip = readFileSync(await save(ines, ines.locator("details", { hasText: "Export, sealed" }), "Export"));
    for (const part of ["conversation.txt", tip, "Can you send them?", sealed]) assert(zip.includes(part));
    const open = await ines.getByText("lanternpost-editor open").innerText();
    stage.run(...open.replace("KEYFILE", "documents.key").split(" "));
    const [opened] = readdirSync(file("FOLDER/documents"));
    assert.equal(readFileSync(file(`FOLDER/documents/${opened}`), "utf8"), ledger);
    await stage.audit(ines, "editors-sealed");
  });

  await scene("search ignores accents and endings, and is audited", async () => {
    await robin.goto(desk);
    await robin.getByRole("searchbox").fill("pena invoice");
    await press(robin, "Search");
    await robin.waitForURL("**/?q=*");
    assert.equal(await robin.locator("#rows a").count(), 1);
    await follow(robin, "Audit log");
    await see(robin, "searched (pena invoice)");
  });

  await scene("a restricted conversation is gone for everyone else", async () => {
    await robin.goto(conversation);
    await ines.getByText("Visible to all editors").click();
    await stage.audit(ines, "editors-restrict");
    await press(ines, "Restrict");
    await see(ines, "Only for ines");
    await see(robin, "This page is not up to date. There is nothing at this address.");
    await robin.goto(desk);
    await robin.getByRole("link", { name: "Inbox 0" }).waitFor();
    await follow(robin, "Audit log");
    await see(robin, "not yours to see");
    assert.doesNotMatch(await robin.content(), new RegExp(`pena|${path.basename(conversation)}`));
    await stage.audit(robin, "editors-audit");

    await ines.getByText("Only for ines").click();
    await ines.getByLabel("robin", { exact: true }).check();
    await press(ines, "Restrict");
    await see(ines, "Only for ines, robin");
  });

  await scene("an open page follows another editor's filing, until its own editor begins to choose", async () => {
    const assign = async (page, name) => {
      await page.getByLabel("Assigned to").selectOption(name);
      await Promise.all([page.waitForResponse((answer) => answer.url().includes("/file") && answer.ok()), press(page, "Assign")]);
      await page.locator("#assigning[data-live]").waitFor();
    };
    await robin.goto(conversation);
    await assign(ines, "ines");
    await until(t, async () => (await robin.getByLabel("Assigned to").inputValue()) === "ines");
    await ines.locator('#assigning[data-live] option[value="ines"][selected]').waitFor({ state: "attached" });
    assert.equal(await robin.locator("#offline").textContent(), "");

    await robin.getByLabel("Assigned to").selectOption("robin");
    await assign(ines, "Nobody");
    await until(t, async () => (await robin.locator("#version7").inputValue()) === (await ines.locator("#version7").inputValue()));
    const [refusal] = await Promise.all([robin.waitForResponse("**/file"), press(robin, "Assign")]);
    assert.equal(refusal.status(), 409);

    // A second choice does not clash with the editor's own first, though the page has yet to be drawn again.
    const redrawing = (address) => address.searchParams.has("shown");
    await ines.route(redrawing, (route) => route.abort());
    await assign(ines, "ines");
    await assign(ines, "Nobody");
    await ines.unroute(redrawing);
  });

  await scene("deleting takes an administrator, and a document can go alone", async () => {
    assert.equal(await ines.getByText("Delete").count(), 0);
    await robin.goto(conversation);
    await stage.audit(robin, "editors-restricted");
    await follow(robin, "Delete this document…");
    await see(robin, "Delete for good");
    await stage.audit(robin, "editors-delete-document");
    await press(robin, "Delete for good");
    await see(ines, "A document was here. It has been deleted.");
    await see(ines, tip);
  });

  // Chromium puts ticks back by their place, and the rows may have moved.
  await scene("going back ticks nothing", async () => {
    await robin.goto(desk);
    await robin.locator("#rows input").first().check();
    await press(robin, "Delete…");
    await see(robin, "Delete for good");
    await robin.goBack({ waitUntil: "load" });
    await robin.evaluate(() => new Promise((resolve) => setTimeout(resolve, 500)));
    assert.equal(await robin.locator("#rows input:checked").count(), 0);
  });

  await scene("reminders say nothing of the tip, and a failure is shown", async () => {
    await robin.goto(desk);
    await see(robin, "The last reminder by webhook failed");
    await stage.audit(robin, "editors-inbox");
    await until(t, () => mails.length > 0);
    await follow(robin, "See why");
    await see(robin, "answered 410 Gone");
    assert.doesNotMatch(await robin.content(), /s3cret/);
    await stage.audit(robin, "editors-people");

    const words = `Time to look at the desk: ${desk.slice(0, -1)}\n\nThis is sent at fixed times, whether or not anything has come.`;
    assert.deepEqual(mails.map((mail) => mail.replaceAll("\r", "").split(/\n\n(.*)\n/s)[1]), [words]);
    assert.deepEqual(JSON.parse(hooks[0]), { text: words });
  });

  await t.test("every page was accessible, fitted its window, and kept to itself", () => assert.deepEqual(stage.complaints, []));
});
