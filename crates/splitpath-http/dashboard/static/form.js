// Forms that show the effect of a change, ask for a confirmation, and then send it.

/** @import {Field, FieldValues} from "./fields.js" */
import { adminCredential, NetworkError, OutdatedRequestError } from "./api.js";
import { ChangeRequest, UnknownOutcomeError } from "./change-request.js";
import { createGroup, createNotice } from "./dom.js";
import { createField, readFields } from "./fields.js";
import { waitForNextStatus } from "./health.js";
import { reloadRoute } from "./route.js";
import { Component, createElement, createRef } from "./vendor/preact.js";

/** @typedef {FieldValues & {editedNames: Set<string>}} FormInput */

/**
 * @typedef {object} PreparedChange
 * @property {ApiRequest} request
 * @property {Child} [effect] What the user must confirm. Without it, the request is sent at once.
 */

/**
 * From its first edit on, a form keeps `fields`, `prepare` and `version`, whatever the page loads later.
 * @typedef {object} FormProperties
 * @property {string} action The text of the button.
 * @property {Field[]} fields
 * @property {(input: FormInput) => Promise<PreparedChange>} prepare Its request must name `version`.
 * @property {string | number | null} [version] That of the data from which `fields` and `prepare` are made.
 * @property {boolean} [isHidden] Shows only the outcome of the last change.
 */

/**
 * @typedef {object} FormState
 * @property {boolean} isPending
 * @property {Child} outcome
 * @property {Record<string, string>} [errors]
 * @property {PreparedChange} [unconfirmed]
 * @property {ChangeRequest} [undecided] A change whose outcome is unknown.
 */

/** The form whose outcome says that its change is stored. Any later edit or change outdates that. @type {Form | undefined} */
let lastSavedForm;

/** @returns {void} */
function clearSavedNotice() {
  lastSavedForm?.setState({ outcome: null });
  lastSavedForm = undefined;
}

/** @extends {Component<FormProperties, FormState>} */
class Form extends Component {
  element = createRef();
  /** The properties at the first edit. @type {FormProperties | undefined} */
  basis;
  /** @type {Set<string>} */
  editedNames = new Set();
  /** An effect that arrives after a further edit no longer describes the fields. */
  editCount = 0;
  /** The version on which the last change was based. @type {FormProperties["version"]} */
  sentVersion;
  /** The node has refused `sentVersion`, so the form starts again from the next one. */
  isOutdated = false;

  /** @param {FormProperties} previous */
  componentDidUpdate(previous) {
    const { version } = this.props;
    if (lastSavedForm === this && previous.version !== version && previous.version !== this.sentVersion)
      clearSavedNotice();
    if (this.isOutdated && version !== this.sentVersion) this.adoptCurrentVersion();
  }

  /** Shows the current values in the fields that show stored ones, and keeps the text of the others. */
  adoptCurrentVersion() {
    const { fields } = this.props;
    const form = this.element.current;
    const keptNames = fields
      .filter(
        ({ name, type, defaultValue }) =>
          this.editedNames.has(name) && defaultValue === undefined && type !== "checkbox",
      )
      .map(({ name }) => name);
    const texts = new Map(keptNames.map((name) => [name, form?.elements[name].value]));
    this.isOutdated = false;
    this.editedNames = new Set(keptNames);
    this.basis = keptNames.length > 0 ? this.props : undefined;
    this.forceUpdate(() => {
      form?.reset();
      if (form) for (const [name, text] of texts) form.elements[name].value = text;
    });
  }

  /** @type {(event: Event) => void} */
  handleInput = ({ target }) => {
    this.basis ??= this.props;
    this.editedNames.add(/** @type {HTMLInputElement} */ (target).name);
    this.editCount += 1;
    clearSavedNotice();
    this.cancelChange();
  };

  cancelChange = () => this.setState({ unconfirmed: undefined });

  /** @type {(event: Event) => void} */
  handleSubmit = (event) => {
    event.preventDefault();
    if (this.state.isPending) return;
    const { fields, prepare, version } = this.basis ?? this.props;
    const { errors, ...input } = readFields(this.element.current, fields);
    const { editCount, editedNames } = this;
    clearSavedNotice();
    this.setState({ errors, outcome: null, undecided: undefined });
    if (Object.keys(errors).length > 0) return;
    this.sentVersion = version;
    this.isOutdated = false;
    this.runStep(async () => {
      const change = await prepare({ ...input, editedNames });
      if (!change.effect) await this.sendChange(new ChangeRequest(change.request));
      else if (editCount === this.editCount) this.setState({ unconfirmed: change });
    });
  };

  /** @type {(step: () => Promise<void>) => Promise<void>} */
  async runStep(step) {
    if (this.state.isPending) return;
    this.setState({ isPending: true, unconfirmed: undefined, undecided: undefined });
    await step().catch((error) => this.showFailure(error));
    this.setState({ isPending: false });
  }

  /** @type {(error: Error) => void} */
  showFailure(error) {
    const outcome = createNotice(`${this.props.action} failed: ${error.message}`, "bad");
    this.setState({ outcome });
    if (error instanceof OutdatedRequestError) {
      this.isOutdated = true;
      reloadRoute();
    }
    if (error instanceof NetworkError) {
      const text = `${this.props.action} stored nothing. The node answers again, so you can repeat it.`;
      waitForNextStatus().then(
        () => this.state.outcome === outcome && this.setState({ outcome: createNotice(text, "warning") }),
      );
    }
  }

  /** @type {(change: ChangeRequest) => Promise<void>} */
  async sendChange(change) {
    /** @type {(error: Error, nextStep: string) => void} */
    const showUnknownOutcome = ({ message }, nextStep) => {
      const text = `It is not known yet whether "${this.props.action}" took effect: ${message}. ${nextStep}`;
      this.setState({ outcome: createNotice(text, "warning") });
    };
    try {
      const response = await change.send((error) => showUnknownOutcome(error, "Asking again…"));
      const prefix = change.hasLostResponse ? "A response was lost, but the change has taken effect, once. " : "";
      clearSavedNotice();
      lastSavedForm = this;
      this.setState({ outcome: createNotice(prefix + (response?.message ?? "Saved."), "good") });
    } catch (error) {
      if (!(error instanceof UnknownOutcomeError)) throw error;
      showUnknownOutcome(error, "Asking again stores it at most once.");
      return this.setState({ undecided: change });
    }
    this.element.current?.reset();
    this.basis = undefined;
    this.editedNames = new Set();
    reloadRoute();
  }

  /** @type {(change: PreparedChange) => Child} */
  renderConfirmation({ request, effect }) {
    /** The second click of a double click confirms nothing. @type {(event: MouseEvent) => unknown} */
    const onClick = ({ detail }) => detail < 2 && this.runStep(() => this.sendChange(new ChangeRequest(request)));
    const buttons = [
      createElement("button", { class: "button primary", onClick }, "Confirm"),
      createElement("button", { class: "button", onClick: this.cancelChange }, "Cancel"),
    ];
    const attributes = { class: "confirmation", role: "alertdialog", "aria-label": this.props.action, tabIndex: -1 };
    return createElement("div", { ...attributes, ref: focusElement }, effect, createGroup("controls", buttons));
  }

  /** @type {(change: ChangeRequest) => Child} */
  renderRetryButton(change) {
    const onClick = () => this.runStep(() => this.sendChange(change));
    return createGroup("controls", createElement("button", { class: "button", onClick }, "Ask again"));
  }

  render() {
    const { action, fields } = this.basis ?? this.props;
    const { isPending, errors, unconfirmed, undecided, outcome } = this.state;
    const button = createElement("button", { class: "button primary", "aria-busy": isPending }, action);
    const handlers = { ref: this.element, onSubmit: this.handleSubmit, onInput: this.handleInput };
    const controls = fields.map((field) => createField(field, errors?.[field.name]));
    const form = createElement("form", { class: "controls", "aria-label": action, ...handlers }, controls, button);
    return createGroup(
      "form",
      !this.props.isHidden && form,
      unconfirmed && this.renderConfirmation(unconfirmed),
      outcome,
      undecided && this.renderRetryButton(undecided),
    );
  }
}

/** @type {(element: HTMLElement | null) => void} */
function focusElement(element) {
  element?.focus();
}

/** A form with another `key` starts again from its default values. @type {(properties: FormProperties & {key?: string}) => Child} */
export function createForm(properties) {
  return createElement(Form, { key: properties.action, ...properties });
}

/** @returns {Child} */
export function createTokenInput() {
  /** @type {(event: Event) => void} */
  const storeToken = (event) => {
    adminCredential.token = /** @type {HTMLInputElement} */ (event.currentTarget).value.trim();
  };
  const attributes = { autocomplete: "off", defaultValue: adminCredential.token, onInput: storeToken };
  return createElement(
    "label",
    { key: "token" },
    "Admin token",
    createElement("input", { type: "password", ...attributes }),
  );
}
