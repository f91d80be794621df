/**
 * Who meets, pays and has coverage when. A schedule is a pure function of the scenario, so each
 * partition computes its own part without communication.
 */
package org.offpay.simulator.schedule;
